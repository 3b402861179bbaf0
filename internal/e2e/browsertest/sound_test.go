package browsertest

import (
	"testing"

	"trunkline/internal/signal/token"
)

// hears waits until one voice is played, and is known to be a participant's.
func (p *tab) hears(participant string) {
	p.t.Helper()
	p.await("speaking() === %s", participant)
	p.await("(await heard()) > %s + 0.05", eval[float64](p, "heard()"))
}

func TestSoundArrivesAndMovesTheFloor(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	red, green := w.speaker("red", "east-1"), w.speaker("green", "west-2")
	host := w.join("host", token.Host, "west-1")
	host.do("watch('stage', %s)", small)
	green.do("startMicrophone(false)")
	red.do("startMicrophone(true)")
	host.hears("red")
	green.hears("red")
	host.plays("stage", "red", 0)
	red.expect(0, "heard()")

	t.Log("one mutes and the other speaks")
	red.do("meeting.publish('microphone', null)")
	green.do("startMicrophone(true)")
	host.hears("green")
	host.plays("stage", "green", 0)

	t.Log("the host pins the floor")
	host.do("meeting.host.pinFloor(sourceOf('red').id)")
	green.await("meeting.floorPinned && meeting.floor.participant === 'red'")
	host.plays("stage", "red", 0)
	host.do("meeting.host.pinFloor(null)")
	host.plays("stage", "green", 0)

	t.Log("the listener's relay is killed, and then the speaker's")
	for _, victim := range []*tab{host, green} {
		home := victim.relay()
		w.process(home).Kill()
		victim.await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
		host.hears("green")
		w.restart(home)
	}

	t.Log("the first unmutes")
	green.do("meeting.publish('microphone', null)")
	red.do("startMicrophone(true)")
	host.hears("red")
}

func TestAMicrophoneOnALossyLineSendsItsSoundTwice(t *testing.T) {
	if *firefox != "" {
		t.Skip("skipped: it has no redundant audio")
	}
	w := newWorld(t, startChromium(t))
	red, host := w.speaker("red", "east-1"), w.join("host", token.Host, "west-1")
	red.do("startMicrophone(true)")
	host.hears("red")
	red.do(`(({getStats}) => void (RTCRtpSender.prototype.getStats = async function () {
		window.microphone = this;
		return new Map([['lossy', {type: 'remote-inbound-rtp', packetsLost: window.lost}], ...await getStats.call(this)]);
	}))(RTCRtpSender.prototype)`)
	const codec = "microphone.getParameters().encodings[0].codec?.mimeType"
	red.await("window.microphone")
	red.expect(false, "Boolean("+codec+")")
	red.do("void (window.lost = 1000)")
	red.await(codec + " === 'audio/red'")
	host.hears("red")
}
