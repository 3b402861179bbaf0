package admin

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/wire"
	"trunkline/internal/config"
)

// Troubles says what keeps the cluster from being whole. Shedding is not among them: it is how a thin trunk works.
func (s *Status) Troubles() (troubles []string) {
	own, unreached, apart := 0, slices.Clone(s.Unreached), map[int][]string{}
	for _, relay := range s.Relays {
		if relay.Name == s.AnsweredBy {
			own = relay.LinkVersion
		} else if relay.apartByVersion() {
			apart[relay.LinkVersion] = append(apart[relay.LinkVersion], relay.Name)
			unreached = slices.DeleteFunc(unreached, func(name string) bool { return name == relay.Name })
		}
	}
	for _, version := range slices.Sorted(maps.Keys(apart)) {
		troubles = append(troubles, fmt.Sprintf("link version %d keeps %s apart from %s, which speaks %d: upgrade them to one release",
			version, strings.Join(apart[version], ", "), s.AnsweredBy, own))
	}
	if len(unreached) > 0 {
		trouble := fmt.Sprintf("%s could not reach %s", s.AnsweredBy, strings.Join(unreached, ", "))
		if own != wire.Version {
			trouble += fmt.Sprintf("; it does not speak link version %d, as relays of this release do", wire.Version)
		}
		troubles = append(troubles, trouble)
	}
	epochs, layouts, settings := map[uint32]bool{}, map[string][]string{}, map[string][]string{}
	orders := map[string][]string{}
	for _, relay := range s.Relays {
		if relay.Health == nil {
			continue
		}
		if digest := relay.Health.Order; digest != "" {
			orders[digest] = append(orders[digest], relay.Name)
		}
		layouts[relay.Health.Layout] = append(layouts[relay.Health.Layout], relay.Name)
		if digest := relay.Health.Settings; digest != "" {
			settings[digest] = append(settings[digest], relay.Name)
		}
		epochs[relay.Health.Epoch] = true
		if !relay.Health.Ready {
			troubles = append(troubles, fmt.Sprintf("%s is not ready: %s", relay.Name, relay.Health.Trouble))
		}
		for _, risk := range relay.Health.Risks {
			troubles = append(troubles, relay.Name+": "+risk)
		}
	}
	if len(epochs) > 1 {
		troubles = append(troubles, "the relays' cluster files are of different epochs")
	}
	ofFiles := s.fileTroubles(layouts, settings, orders)
	if len(ofFiles) == 0 {
		ofFiles = s.settingTroubles()
	}
	troubles = append(troubles, ofFiles...)
	if s.expected != nil && len(s.Stopped) > 0 {
		troubles = append(troubles, s.stopped()+": start them, or take them out of this cluster file")
	}
	troubles = append(troubles, s.memberTroubles()...)
	for _, trunk := range s.Trunks {
		if len(trunk.Ways) < 2 {
			troubles = append(troubles, fmt.Sprintf("the trunk between %s and %s is not known to be up", trunk.Between[0], trunk.Between[1]))
		}
	}
	return troubles
}

func (s *Status) stopped() string {
	return strings.Join(s.Stopped, ", ") + " stopped together, and are not members again"
}

// fileTroubles takes the relays by each digest of their files. Other layouts are reason enough for other settings.
func (s *Status) fileTroubles(layouts, settings, orders map[string][]string) (troubles []string) {
	const what = "keys, token issuers, ICE servers or trunks' settings"
	switch {
	case len(layouts) > 1:
		troubles = append(troubles, "the relays' cluster files disagree: "+groups(layouts))
	case len(settings) > 1:
		troubles = append(troubles, "the relays' "+what+" disagree: "+groups(settings))
	case len(orders) > 1:
		troubles = append(troubles, "the relays' cluster files list them in different orders: "+groups(orders))
	}
	switch {
	case s.expected == nil:
	case len(layouts) > 0 && layouts[digestOf(s.expected.Layout)] == nil:
		troubles = append(troubles, "no relay runs with the epoch, relays and trunks of this cluster file: copy it to each, and send them SIGHUP")
	case len(settings) > 0 && settings[s.expected.SettingsDigest()] == nil:
		troubles = append(troubles, "every relay has other "+what+" than this cluster file: copy it and its key file to each, and send them SIGHUP")
	case len(orders) > 0 && orders[orderOf(s.expected.Layout)] == nil:
		troubles = append(troubles, "no relay runs with this cluster file's order of relays: copy it to each, and send them SIGHUP")
	}
	return troubles
}

// settingTroubles names each setting in which relays differ from the expected file, or with none from each other.
func (s *Status) settingTroubles() (troubles []string) {
	var expected map[string]string
	if s.expected != nil {
		expected = s.expected.Digests()
	}
	for _, setting := range config.AllSettings() {
		others, cure := map[string][]string{}, "send them SIGHUP"
		if setting.Restart {
			cure = "restart them in turn, waiting for `trunkline status --restarting`"
		}
		for _, relay := range s.Relays {
			if h := relay.Health; h != nil && h.Digests[setting.Name] != "" && h.Digests[setting.Name] != expected[setting.Name] {
				others[h.Digests[setting.Name]] = append(others[h.Digests[setting.Name]], relay.Name)
			}
		}
		switch {
		case setting.Restart && s.restarting:
		case expected != nil && len(others) > 0:
			names := slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(others))...)))
			troubles = append(troubles, fmt.Sprintf("`%s` is not as in this cluster file on %s: copy it there, and %s", setting.Name, strings.Join(names, ", "), cure))
		case len(others) > 1:
			troubles = append(troubles, fmt.Sprintf("the relays disagree on `%s`: %s", setting.Name, groups(others)))
		}
	}
	return troubles
}

// orderOf is a digest of the order of relays, which decides who sends webhooks.
func orderOf(layout *cluster.Layout) string {
	hash := sha256.New()
	for _, relay := range layout.Relays() {
		_, _ = fmt.Fprintln(hash, relay.Name)
	}
	return fmt.Sprintf("%.4x", hash.Sum(nil))
}

func groups(relaysByDigest map[string][]string) string {
	var groups []string
	for _, names := range relaysByDigest {
		groups = append(groups, strings.Join(names, ", "))
	}
	slices.Sort(groups)
	return "one is on " + strings.Join(groups, "; another on ")
}

func (r Relay) apartByVersion() bool { return r.Health == nil && r.LinkVersion != 0 }

// Table returns the status for a person to read.
func (s *Status) Table() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	line := func(format string, args ...any) { _, _ = fmt.Fprintf(table, format+"\n", args...) }
	line("RELAY\tREGION\tSTATE\tATTENDEES\tSENDERS\tLOAD\tUP FOR\tEPOCH\tVERSION\tLINK\tMEMBER")
	for _, relay := range s.Relays {
		switch h := relay.Health; {
		case relay.apartByVersion():
			line("%s\t%s\tother link version\t-\t-\t-\t-\t-\t-\t%d\t%s", relay.Name, relay.Region, relay.LinkVersion, relay.describe())
		case h == nil:
			line("%s\t%s\tunreached\t-\t-\t-\t-\t-\t-\t-\t%s", relay.Name, relay.Region, relay.describe())
		default:
			line("%s\t%s\t%s\t%d\t%d\t%.0f%%\t%v\t%d\t%s\t%d\t%s", relay.Name, relay.Region, cmp.Or(h.Trouble, "ready"),
				h.Attendees, max(h.Senders, h.Sending), 100*h.Load, time.Duration(h.Uptime)*time.Second, h.Epoch, h.Version, relay.LinkVersion, relay.describe())
		}
	}
	if len(s.Trunks) > 0 {
		line("\nTRUNK\tGATEWAY\tMBPS\tLIMIT\tLOSS\tRTT\tSTREAMS\tSHED")
	}
	for _, trunk := range s.Trunks {
		for _, way := range trunk.Ways {
			limit := "-"
			if way.Capacity > 0 {
				limit = fmt.Sprintf("%.1f", float64(way.Capacity)/1e6)
			}
			line("%s > %s\t%s\t%.1f\t%s\t%.1f%%\t%.0f ms\t%s\t%s", way.From, way.To, way.Gateway,
				float64(way.Rate)/1e6, limit, 100*way.Loss, way.RTT, streams(way.Carried), streams(way.Shed))
		}
	}
	if len(s.Offices) > 0 {
		line("\nOFFICE\tREGION\tRELAYS\tVIEWERS\tMBPS\tSAVED")
	}
	for _, office := range s.Offices {
		line("%s\t%s\t%d\t%d\t%.1f\t%.1f", office.Name, office.Region, len(office.Relays), office.Viewers, float64(office.Rate)/1e6, float64(office.Saved)/1e6)
	}
	if len(s.Meetings) > 0 {
		line("\nMEETING\tCLIENTS\tSOURCES\tRELAYS")
	}
	for _, meeting := range s.Meetings {
		line("%q\t%d\t%d\t%d", meeting.Name, meeting.Clients, meeting.Sources, meeting.Relays)
	}
	troubles, warnings := s.Troubles(), s.warnings()
	line("")
	if len(troubles)+len(warnings) == 0 {
		line("All is well, says %s.", s.AnsweredBy)
	}
	for _, region := range s.Indispensable {
		line("NOTE: the loss of %s would stop hosts' decisions until `trunkline recover`: a third region, or a tiebreaker, prevents that", region)
	}
	for _, warning := range warnings {
		line("WARNING: %s", warning)
	}
	for _, trouble := range troubles {
		line("TROUBLE: %s", trouble)
	}
	_ = table.Flush() // a strings.Builder never fails
	return text.String()
}

func streams(counts inspect.PerLayer) string {
	if counts == (inspect.PerLayer{}) {
		return "-"
	}
	return fmt.Sprintf("%d low, %d medium, %d high", counts.Low, counts.Medium, counts.High)
}

// warnings are of clients' own lines or of relays that still serve, so they are no Troubles of the cluster. A large audience always has a few frozen pictures.
func (s *Status) warnings() (warnings []string) {
	var attendees, frozen int
	for _, relay := range s.Relays {
		if h := relay.Health; h != nil {
			attendees, frozen = attendees+h.Attendees, frozen+h.Frozen
			if h.Ready && h.Fault.Kind != "" {
				warnings = append(warnings, fmt.Sprintf("%s serves on with the fault %v", relay.Name, h.Fault))
			}
			for _, sender := range h.FailingSenders {
				warnings = append(warnings, fmt.Sprintf("the upload of %q to %s is failing", sender, relay.Name))
			}
		}
	}
	if s.expected == nil && len(s.Stopped) > 0 {
		warnings = append(warnings, s.stopped())
	}
	warnings = append(warnings, s.officeWarnings()...)
	for _, l := range s.Lines {
		if l.Lowered > 0 {
			warnings = append(warnings, DescribeThinLine(l))
		}
	}
	if frozen > 0 && 100*frozen >= attendees {
		warnings = append(warnings, fmt.Sprintf("pictures are frozen for %d of %d attendees", frozen, attendees))
	}
	return warnings
}
