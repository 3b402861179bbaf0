package protocol

// What only a host may send, to record a meeting. A start is acknowledged once its recorders run, or have had the time to.
const (
	StartRecording Type = "start_recording"
	StopRecording  Type = "stop_recording"
)

// Recording is in the Standing of a meeting that is being recorded. What happens backstage never is.
type Recording struct {
	ID string `json:"id"`
	// Copies tells a host on how many disks it is being written: 0, 1, or 2 for two or more. It is absent until that is known.
	Copies *int `json:"copies,omitempty"`
}
