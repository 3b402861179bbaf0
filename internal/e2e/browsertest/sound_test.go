package browsertest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// hears waits until one voice is played, and is known to be a participant's.
func hears(p *rig.Tab, participant string) {
	p.T.Helper()
	p.Await("speaking() === %s", participant)
	p.Await("(await heard()) > %s + 0.05", rig.Eval[float64](p, "heard()"))
}

func TestSoundArrivesAndMovesTheFloor(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	red, green := w.Speaker("red", "east-1"), w.Speaker("green", "west-2")
	host := w.Join("host", token.Host, "west-1")
	host.Do("watch('stage', %s)", rig.Small)
	green.Do("startMicrophone(false)")
	red.Do("startMicrophone(true)")
	hears(host, "red")
	hears(green, "red")
	host.Plays("stage", "red", 0)
	red.Expect(0, "heard()")

	t.Log("one mutes and the other speaks")
	red.Do("meeting.publish('microphone', null)")
	green.Do("startMicrophone(true)")
	hears(host, "green")
	host.Plays("stage", "green", 0)

	t.Log("the host pins the floor")
	host.Do("meeting.host.pinFloor(sourceOf('red').id)")
	green.Await("meeting.floorPinned && meeting.floor.participant === 'red'")
	host.Plays("stage", "red", 0)
	host.Do("meeting.host.pinFloor(null)")
	host.Plays("stage", "green", 0)

	t.Log("the listener's relay is killed, and then the speaker's")
	for _, victim := range []*rig.Tab{host, green} {
		home := victim.Relay()
		w.Process(home).Kill()
		victim.Await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
		hears(host, "green")
		restart(w.Cluster, home)
	}

	t.Log("the first unmutes")
	green.Do("meeting.publish('microphone', null)")
	red.Do("startMicrophone(true)")
	hears(host, "red")
}

func TestAMicrophoneOnALossyLineSendsItsSoundTwice(t *testing.T) {
	t.Parallel()
	if *rig.Firefox != "" {
		t.Skip("skipped: it has no redundant audio")
	}
	w := rig.NewWorld(t, rig.StartChromium(t))
	red, host := w.Speaker("red", "east-1"), w.Join("host", token.Host, "west-1")
	red.Do("startMicrophone(true)")
	hears(host, "red")
	red.Do(`(({getStats}) => void (RTCRtpSender.prototype.getStats = async function () {
		window.microphone = this;
		return new Map([['lossy', {type: 'remote-inbound-rtp', packetsLost: window.lost}], ...await getStats.call(this)]);
	}))(RTCRtpSender.prototype)`)
	const codec = "microphone.getParameters().encodings[0].codec?.mimeType"
	red.Await("window.microphone")
	red.Expect(false, "Boolean("+codec+")")
	red.Do("void (window.lost = 1000)")
	red.Await(codec + " === 'audio/red'")
	hears(host, "red")
}
