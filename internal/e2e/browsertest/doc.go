// Package browsertest holds the tests of the JavaScript client and the meeting page. They drive
// headless Chromium, or with -firefox Firefox, against relays that run as processes.
//
// Tests that judge media need the machine to themselves. Those that mostly wait run in parallel, after them.
package browsertest
