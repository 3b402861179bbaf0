# A camera that was cancelled went live

**Found by.** The review of the release at cb3363e.

**Seen.** A second press of the camera button or `M`, while a slow device opened, left it on. Join during "Checking your invitation…" sent camera and microphone with no preview.

**Cause.** The buttons went by the tracks, so a device that was opening counted as off, and each press asked for it again.
The lobby kept a Join that was pressed during the check, and carried it out in the instant that the check started the devices.

**Fix.** Buttons and keys go by the last wish (`Devices.wanted`). So do a screen whose picker is open, and the choice of another device.
The lobby's button says "Checking…" and takes no press until the preview is offered.

**Cost.** A Join that is pressed during the check must be pressed again.

**Tests.** `TestADeviceThatIsCancelledWhileItOpensStaysOff`, `TestNobodyGoesLiveWithoutBeingOfferedAPreview`.
