// Package browsertest holds the tests of the JavaScript library in a browser. Those of the pages are in web/pagetest.
//
// Tests that judge media need the machine to themselves. Those that mostly wait run in parallel, after them.
package browsertest
