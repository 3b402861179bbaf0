// Package interop holds the tests with clients that share no code with the relay: a stock
// pion/webrtc peer and headless Chromium. Each publishes three VP8 layers in one region and
// receives them in another.
package interop
