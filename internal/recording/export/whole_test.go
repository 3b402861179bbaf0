package export

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"trunkline/internal/recording"
)

func TestARecordingThatStaysFinishingIsExportedOnlyInPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finishing := func(context.Context) (*recording.Index, error) {
			return &recording.Index{Info: recording.Info{State: recording.Finishing}}, nil
		}
		for partial, want := range map[bool]error{false: ErrPartial, true: nil} {
			if err := new(Job).awaitIndex(t.Context(), partial, finishing); !errors.Is(err, want) {
				t.Errorf("with partial %v it gives %v", partial, err)
			}
		}
	})
}
