package config

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Setting is a part of the cluster file in which all relays must agree.
type Setting struct {
	Name string
	// Restart says that no reload applies it.
	Restart bool
}

// settingOf finds the Setting that a field of Cluster belongs to.
func settingOf(field reflect.StructField) (s Setting, is bool) {
	name, restart := strings.CutSuffix(field.Tag.Get("setting"), ",restart")
	return Setting{cmp.Or(name, field.Name), restart}, field.IsExported() && name != "-"
}

// AllSettings are in the order of their names.
func AllSettings() []Setting {
	all := map[Setting]bool{{Name: "regions"}: true, {Name: "trunks"}: true}
	for field := range reflect.TypeFor[Cluster]().Fields() {
		if s, is := settingOf(field); is {
			all[s] = true
		}
	}
	return slices.SortedFunc(maps.Keys(all), func(a, b Setting) int { return cmp.Compare(a.Name, b.Name) })
}

// Digests has one for each Setting, by name. The key is in each, so none tells anything of a weaker secret.
func (c *Cluster) Digests() map[string]string {
	common, parts := *c, map[string][]string{}
	common.Limits = cmp.Or(c.commonLimits, c.Limits)
	for field, value := range reflect.ValueOf(common).Fields() {
		if s, is := settingOf(field); is {
			parts[s.Name] = append(parts[s.Name], describe(value))
		}
	}
	layout := c.Declared()
	for _, region := range layout.Regions {
		parts["regions"] = append(parts["regions"], fmt.Sprintln(region.Name, region.Terminal))
	}
	for _, trunk := range layout.Trunks {
		name := layout.TrunkName(trunk)
		trunk.Between = [2]int{}
		parts["trunks"] = append(parts["trunks"], name+describe(reflect.ValueOf(trunk)))
	}
	digests := map[string]string{}
	for _, s := range AllSettings() {
		digests[s.Name] = fmt.Sprintf("%.4x", sha256.Sum256(fmt.Appendf(nil, "%x %q", c.Key, slices.Sorted(slices.Values(parts[s.Name])))))
	}
	return digests
}

// describe leaves out the fields that are zero, so that a release which adds one agrees with the last. Lists may be in any order.
func describe(v reflect.Value) string {
	var parts []string
	switch {
	case v.IsZero():
	case v.Kind() == reflect.Pointer:
		return describe(v.Elem())
	case v.Kind() == reflect.Struct && !v.Type().Implements(reflect.TypeFor[fmt.Stringer]()):
		for field, value := range v.Fields() {
			if !value.IsZero() {
				parts = append(parts, field.Name+"="+describe(value))
			}
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		for _, item := range v.Seq2() {
			parts = append(parts, describe(item))
		}
	default:
		return fmt.Sprint(v)
	}
	slices.Sort(parts)
	return fmt.Sprintf("%q", parts)
}

// KeepUntilRestart returns the cluster with the settings that no reload applies as they are in the running one, and names those that differ.
func (c *Cluster) KeepUntilRestart(running *Cluster) (kept *Cluster, differing []string) {
	kept = new(*c)
	kept.commonLimits = running.commonLimits
	for field, value := range reflect.ValueOf(kept).Elem().Fields() {
		if s, _ := settingOf(field); s.Restart {
			value.Set(reflect.ValueOf(*running).FieldByIndex(field.Index))
		}
	}
	wanted, is := c.Digests(), kept.Digests()
	for _, s := range AllSettings() {
		if wanted[s.Name] != is[s.Name] {
			differing = append(differing, s.Name)
		}
	}
	return kept, differing
}

// SettingsDigest is the API's one digest of keys, issuers, sign-in, ICE servers, transit, zones and the trunks' settings.
// Every release works it out alike, so it gains nothing more.
func (c *Cluster) SettingsDigest() string {
	lines := []string{fmt.Sprintf("signs %x", c.Key)}
	for _, key := range c.Keys() {
		lines = append(lines, fmt.Sprintf("accepts %x", key))
	}
	for _, issuer := range c.Issuers {
		lines = append(lines, fmt.Sprintf("issuer %q %q %q", issuer.Issuer, issuer.Audience, issuer.JWKSURL))
	}
	if s := c.SignIn; s != nil {
		lines = append(lines, fmt.Sprintf("sign-in %q %q %q %q %q %q", s.Issuer, s.ClientID, s.Secret, s.Scopes, s.GroupsClaim, s.IDClaim))
	}
	for _, office := range c.Offices {
		lines = append(lines, fmt.Sprintf("office %v", office))
	}
	for _, origin := range c.FrameAncestors {
		lines = append(lines, "framed by "+origin)
	}
	for _, server := range c.ICEServers {
		lines = append(lines, fmt.Sprintf("ice %q %q %q %q", server.URLs, server.Username, server.Credential, server.secret))
	}
	for _, region := range c.Layout.Regions {
		if region.Terminal {
			lines = append(lines, "no transit "+region.Name)
		}
	}
	for _, relay := range c.Layout.Relays() {
		if relay.Zone != "" {
			lines = append(lines, "zone "+relay.Name+" "+relay.Zone)
		}
	}
	for _, trunk := range c.Layout.Trunks {
		lines = append(lines, fmt.Sprintf("trunk %s %d %d %d %d", c.Layout.TrunkName(trunk), trunk.Delay, trunk.Cap, trunk.Cost, trunk.DSCP))
	}
	slices.Sort(lines)
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", lines)))
}
