package scenario

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/config/strictyaml"
	"trunkline/protocol"
)

type panelKeys struct {
	At     units.Duration `yaml:"at,required"`
	For    units.Duration `yaml:"for,required"`
	Layout string         `yaml:"layout"`
}

func (b *builder) panels(at strictyaml.Place, all []panelKeys) (panels []Panel) {
	var free time.Duration
	for i, keys := range all {
		panel := Panel{keys.At.Std(), keys.At.Std() + b.finite(at.At(i, "for"), keys.For), cmp.Or(protocol.Layout(keys.Layout), protocol.PanelLayout)}
		b.require(free <= panel.At && panel.At < panel.Until && panel.Until <= b.Duration, at.At(i), "must follow the last, and end within the run")
		panels, free = append(panels, panel), panel.Until
	}
	for i, panel := range panels {
		if panel.Layout != protocol.ScreenLayout {
			b.require(panel.Layout == protocol.PanelLayout || panel.Layout == protocol.SpeakerLayout, at.At(i, "layout"), "unknown layout %q: use panel, speaker or screen", panel.Layout)
			continue
		}
		b.require(i > 0 && i+1 < len(panels) && panels[i-1].Until == panel.At && panel.Until == panels[i+1].At && panels[i-1].hidesScreen() && panels[i+1].hidesScreen(),
			at.At(i), "a screen needs another layout straight before and after it, for more than %v", PanelLead)
	}
	return panels
}

// WithoutPanels gives a copy in which everybody stays on air.
func (s *Scenario) WithoutPanels() *Scenario {
	plain := *s
	plain.Meetings = slices.Clone(s.Meetings)
	for i := range plain.Meetings {
		plain.Meetings[i].Panels = nil
	}
	return &plain
}

// hidesScreen reports whether the panel keeps its neighbour's screen off air, which with no scene would take the stage.
func (p Panel) hidesScreen() bool {
	return p.Layout != protocol.ScreenLayout && p.Until-p.At > PanelLead
}
