// Package pagetest holds the tests of the meeting page and the console in a browser.
// It sorts far from internal/e2e/browsertest, so that go test does not run both at once on few cores.
//
// Tests that judge media need the machine to themselves. Those that mostly wait run in parallel, after them.
package pagetest
