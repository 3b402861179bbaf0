# A speaker's own voice masked the others for her

**Found by.** A tester of the core, on real relays.

**How it showed.** While Ada spoke or played music, she got none of the 200 packets of a voice that was 22 dB quieter, though her three slots were free.

**Cause.** A masked packet was dropped for the whole meeting. But nobody is sent her own voice, so it masks nothing for her.

**Fix.** A meeting also follows the loudest voice of any other participant. A packet that only the loudest masks goes to that one's participant alone.

**Cost.** The loudest speaker is sent the quiet voices that she would hear in silence.

**Test.** `TestOnlyAVoiceThatAListenerHearsMasksAnother`.
