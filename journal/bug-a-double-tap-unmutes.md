# A slow double tap on Mute turned the microphone back on

**Found by** a tester of the meeting page, with two taps 440 ms apart, and with Enter twice. After a click on Mute, a later Space unmuted too.

**Cause.** The page dropped only clicks that the browser counts as second, which it does not for keys or slow taps. And a clicked button keeps the focus.

**Fix.** A device's button turns nothing on at a click that `isSecond`, which the hosts' list already used. It takes no focus from a mouse.
Having the button rest for half a second was not chosen: that would also refuse `M` twice, with which people cover a cough.

A double click on Unmute still ends muted. Any click may turn a device off, since that is the safe side.

**Test.** `TestNobodyGoesOnAirUnawares`. It gives the events one time, so a busy machine cannot part them.
