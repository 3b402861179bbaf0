package config

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// SettingsDigest is the same for files that agree in what a reload applies beside the layout: keys, issuers, sign-in,
// ICE servers, transit, zones and the trunks' settings. The keys are in it, so it tells nothing of a weaker secret.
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
