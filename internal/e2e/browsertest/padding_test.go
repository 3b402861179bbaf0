package browsertest

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/realtime"
)

// paddedSpans sums the growth of each counter over the tenths of a second in which its packets had long headers.
const paddedSpans = `(() => {
	window.padded = { packets: 0, energy: 0, frames: 0, videoPackets: 0, videoHeaders: 0 };
	let before, soundLost = 0;
	setInterval(async () => {
		const [[sound], videos] = [await stats("inbound-rtp", "audio"), await stats("inbound-rtp", "video")].map((all) => all.filter((s) => s.packetsReceived));
		const [video] = videos.sort((a, b) => a.mid - b.mid); // red's, which came first
		if (!sound || !video) return;
		const now = {
			packets: sound.packetsReceived, headers: sound.headerBytesReceived, energy: sound.totalAudioEnergy, lost: sound.packetsLost,
			frames: video.framesDecoded, videoPackets: video.packetsReceived, videoHeaders: video.headerBytesReceived,
		};
		const add = (...keys) => keys.forEach((key) => (padded[key] += now[key] - before[key]));
		if (before && now.headers - before.headers > 800 * (now.packets - before.packets)) add("packets", "energy");
		if (before && now.videoHeaders - before.videoHeaders > 300 * (now.videoPackets - before.videoPackets)) add("frames", "videoPackets", "videoHeaders");
		// The first sound after a stop has a gap, where the relay has dropped what was too old to play.
		now.heardAt = sound.lastPacketReceivedTimestamp;
		const holdsStop = now.heardAt - before?.heardAt > 300;
		if (!holdsStop) soundLost += now.lost - (before?.lost ?? 0);
		window.lost = soundLost + video.packetsLost + video.nackCount;
		before = now;
	}, 100);
})()`

// A relay that is short of CPU pads every packet of a flush to one size, in its header extension.
func TestPacketsThatArePaddedToFullSizePlayInRealTime(t *testing.T) {
	t.Parallel()
	realtime.Judge(t, playPadded)
}

func playPadded(t *testing.T) (found error) {
	w := rig.NewWorldOn(t, rig.StartBrowser(t), rig.StartRelays(t, "regions: {east: 1}")) // with no other to move to
	red, viewer := w.Speaker("red", "east-1"), w.Join("viewer", token.Audience, "east-1")
	red.Do("startMicrophone(true)")
	viewer.Watch("red", "camera", rig.Large)
	viewer.Plays("red", "red", rig.HighWidth)
	hears(viewer, "red")
	red.Do("tune((layers) => (layers.find((l) => l.scaleResolutionDownBy > 2).maxBitrate = 30000))") // a base frame is one short packet
	w.Join("green", token.Speaker, "east-1").Do("startBusyCamera()")                                 // whose packets are the largest
	viewer.Watch("green", "camera", rig.Small)
	viewer.Plays("green", "green", 0)
	viewer.Do(paddedSpans)
	viewer.Describe = "JSON.stringify(padded)"

	const enough = "padded.packets >= 100 && padded.frames >= 15 && padded.energy > 0.05 && padded.videoHeaders > 300 * padded.videoPackets"
	for stops := 0; !rig.Eval[bool](viewer, enough); stops++ {
		// How soon 100 packets are padded is chance, so only a short sample gets more stops.
		if stops == 60 || stops >= 15 && rig.Eval[bool](viewer, "padded.packets >= 100") {
			return fmt.Errorf("too little was padded and played: %s", rig.Eval[string](viewer, viewer.Describe))
		}
		resume := w.Process("east-1").Pause()
		time.Sleep(400 * time.Millisecond)
		resume()
		time.Sleep(800 * time.Millisecond) // stops that are further apart are no shortage
	}
	t.Log(rig.Eval[string](viewer, viewer.Describe))
	found = viewer.Finding(0, "lost")
	viewer.Plays("red", "red", 0)
	return found
}
