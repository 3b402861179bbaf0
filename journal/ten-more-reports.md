# Ten more faults that people have reported of other SFUs

We searched public issue trackers for faults of other media servers and gateways, and tried each on two relays in two regions. The senders were
GStreamer 1.22, Chromium 156, and libdatachannel with packets that we laid out as the report describes. Viewers joined two seconds late or more.
Figures are frames a second in Chromium, of 30, from single runs.

| | Report | Before | Now |
|---|---|---|---|
| 1 | The marker is set on every NAL unit ([obs-rtspserver 199](https://github.com/iamscottxu/obs-rtspserver/pull/199)) | 0.6 | 29 |
| 2 | The marker is never set ([baresip 353](https://github.com/baresip/baresip/issues/353)) | 0 | 30 |
| 3 | GStreamer's 1,400-byte packets meet a 1,280-byte tunnel ([innate-os 708](https://github.com/innate-inc/innate-os/pull/708)) | 0, for VP8 and H.264. VP8 in 1,460-byte packets played on no path. | 30 |
| 4 | The SSRC and sequence numbers start anew in mid-stream ([libdatachannel 1405](https://github.com/paullouisageneau/libdatachannel/pull/1405)) | Frozen for good. Nor did an SSRC play that differed from the offer's. | A gap until the next keyframe |
| 5 | Simulcast by `a=ssrc-group:SIM` ([SRS 2420](https://github.com/ossrs/srs/pull/2420)) | `high` was 320 wide | 1280 wide |
| 6 | A fragment has both its start and its end bit ([SRS 4243](https://github.com/ossrs/srs/pull/4243)) | 30 | 30 |
| 7 | VP8 picture ids of 7 bits ([Janus 3121](https://github.com/meetecho/janus-gateway/pull/3121)), tried with the stage moving between 15, 7 and no bits | 29 to 30 | The same |
| 8 | Simulcast beside a data channel ([Janus 2992](https://github.com/meetecho/janus-gateway/issues/2992)) | All layers play | The same |
| 9 | B-frames ([MediaMTX 1317](https://github.com/bluenviron/mediamtx/issues/1317)) | 2 | Refused, with the reason |
| 10 | A late viewer of a still screen sees black ([ion-sfu 536](https://github.com/ionorg/ion-sfu/issues/536), [LiveKit 683](https://github.com/livekit/livekit/pull/683)) | One frame in 2 s plays. A canvas that has stopped does not. | It shows within a second |

Timestamps that jump both ways ([Symphony 323](https://github.com/finos/SymphonyMediaBridge/pull/323)) and Opus frames of 2.5 and 60 ms
([asterisk-opus 23](https://github.com/seanbright/asterisk-opus/issues/23)) played as they were.

## The fixes

**Markers (1, 2).** A frame's end could always wait for the next frame's start, but that costs every sender a frame of delay. So the home believes
markers until one proves wrong, and again after a hundred right ones. The frame that shows the fault is lost.

**Large packets (3).** Cutting each in two would double the packets of OBS, whose payloads are 12 bytes too long. The rest of one packet opens the next piece instead.
That needs the packets in order, so VP8 takes H.264's way through the home once it has sent one that is too large. Browsers never do.

**A new SSRC (4).** Following it at once would flap between two streams that are sent together. It takes over after 200 ms of silence, so its first keyframe is lost and another is asked for.

**B-frames (9).** Chromium decoded 10 of 118 frames with the sender's timestamps, and as few with evenly rising ones. A relay that does not transcode cannot take such frames out,
so it ends the source at the first and says why. That also stops players which could have decoded them.

**A sender that has stopped (10).** Chromium got six requests for a keyframe, and makes none until its canvas is drawn again. Keeping the frames in every relay's cache would have meant
replays across trunks that may have carried them. The home sends them again as new packets instead, which needs nothing of other relays. It does so only for screens and encoders, since a
camera that stops has stalled, and only when the sender's count of packets shows that the silence is its own.

## Not fixed

**Offers without BUNDLE.** GStreamer's `webrtcbin` makes them by default. Each section would need a transport of its own, and RFC 9725 requires BUNDLE. The refusal names the setting.
