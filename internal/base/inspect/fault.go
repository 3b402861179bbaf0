package inspect

// Fault is what a relay's failure detector finds wrong with that relay.
type Fault struct {
	Kind     FaultKind `json:"kind"`
	Evidence string    `json:"evidence"`
}

func (f Fault) String() string { return string(f.Kind) + ": " + f.Evidence }

// FaultKind names a Fault.
type FaultKind string

// The kinds of Fault.
const (
	Stutters   FaultKind = "stutters"
	Lags       FaultKind = "lags"
	Grey       FaultKind = "grey"
	GreyTrunks FaultKind = "grey_trunks"
	Crowded    FaultKind = "crowded"
	ReadsLate  FaultKind = "reads_late"
	BadLAN     FaultKind = "bad_lan"
)

// FaultKinds lists them all.
var FaultKinds = []FaultKind{Stutters, Lags, Grey, GreyTrunks, Crowded, ReadsLate, BadLAN}
