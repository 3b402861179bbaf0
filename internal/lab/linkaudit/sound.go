package linkaudit

// Sound says what a microphone's packet holds. It is zero for video.
type Sound uint8

// What a microphone sends.
const (
	// Audible is sound, which a trunk owes its listeners as it does a base layer.
	Audible Sound = iota + 1
	// Pause is silence next to sound, which may cross or not.
	Pause
	// Silent is the rest. Nobody needs it.
	Silent
)

// owed reports whether those who want the frame's source must get it.
func (f *SentFrame) owed() bool { return f.Sound != Pause && f.Sound != Silent }
