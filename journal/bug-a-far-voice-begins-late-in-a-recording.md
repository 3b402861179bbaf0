# A far voice began late in a recording

**Found by** [a check of the promises](eleventh-check.md): on busy cores, a recording lacked the first 0.8 s of a voice from another region.

**Cause.** A new voice was replayed only to a recorder whose request came within 235 ms, since listeners behind the same link would hear an older one late. A round trip of 200 ms was enough to miss that.

**Fix.** The request says that it is a recorder's, and may then be a second late. The replayed packets say how long they were cached, so each relay on the way keeps the stale ones from its listeners, and the recorder dates them rightly.
It takes them even if the rest has overtaken them. A relay of an earlier release neither makes nor passes on such a request, and so gets no more than before.

**Not chosen.** To have the speaker's relay record each opening, [as it does at a cut](bug-a-cut-takes-half-a-second-of-a-recorded-voice.md), would make a copy and a lasting ruling at every unmute.

**Tests.** `TestALateRecorderGetsTheStartOfAVoiceAndNoListenerDoes` and `TestTheOpeningOfAVoiceIsKeptThoughTheRestOvertakesIt`.
