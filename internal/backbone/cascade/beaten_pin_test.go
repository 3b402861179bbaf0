package cascade

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

// A stopped relay's count can still hold a beaten pin. With no age, that would pass for newer than any that its hearer has made.
func TestABeatenPinIsAsOldAsTheOneThatBeatIt(t *testing.T) {
	madeBy := mono.Time(time.Hour)
	m := &meeting{pin: choice{at: 2000, source: 2}, pinnedBy: madeBy}
	if age := m.pinAgeMs(madeBy.Add(3*time.Second), choice{at: 1000, source: 3}); age != 3000 {
		t.Errorf("it is sent with an age of %d ms", age)
	}
}
