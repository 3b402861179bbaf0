// Package browsers measures what people get in headless Chromium: two 720p speakers and six small cameras in one region,
// and the meeting page in another, 55 ms away. The relays also serve the page and the library, so any two builds can be compared.
//
//	go test ./bench/browsers -v -timeout 0 -binary /tmp/trunkline -footage person.mp4
//
// It needs Linux, root, Chromium and ffmpeg, and runs in namespaces of its own. Times are from a frame's reaching the
// sender's page to its drawing on a canvas. A real camera and display would add to them.
package browsers
