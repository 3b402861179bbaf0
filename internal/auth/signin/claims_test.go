package signin

import (
	"cmp"
	"encoding/json"
	"strings"
	"testing"

	"trunkline/internal/auth/access"
	"trunkline/internal/config"
	"trunkline/protocol"
)

func TestEachProvidersClaimsGiveTheRightRole(t *testing.T) {
	list := access.List{
		Hosts: []string{"Ada@Firm.example", "kim@firm.example"}, Audience: []string{"*@firm.example"},
		Speakers: []string{"group:6f1d2c9e-0b7a-4c55-9d3e-2a8b7c6d5e4f", "group:Leaders", "group:9007199254740993", "id:00u7"}, Captioners: []string{"*@steno.example"},
	}
	const entra, byGoogle = `"iss": "https://login.microsoftonline.com/t/v2.0", "tid": "t", "oid": "o", `, `"iss": "accounts.google.com", "email_verified": true, `
	for name, c := range map[string]struct {
		claims, groupsClaim string
		role                protocol.Role
		why                 string
	}{
		"Entra's user name":         {claims: entra + `"preferred_username": "ADA@firm.example"`, role: protocol.Host},
		"Entra's group":             {claims: entra + `"groups": ["6f1d2c9e-0b7a-4c55-9d3e-2a8b7c6d5e4f"]`, role: protocol.Speaker},
		"Entra's app role":          {claims: entra + `"roles": ["Leaders"]`, groupsClaim: "roles", role: protocol.Speaker},
		"Entra's unchecked email":   {claims: entra + `"preferred_username": "eve@other.example", "email": "ada@firm.example"`, why: "eve@other.example"},
		"Entra's checked email":     {claims: entra + `"upn": "a1@corp.example", "email": "ada@firm.example", "xms_edov": true`, role: protocol.Host},
		"Entra's 201 groups":        {claims: entra + `"_claim_names": {"groups": "src1"}`, why: "too many groups"},
		"Entra's claims, passed on": {claims: `"iss": "https://id.example/realms/firm", "tid": "t", "oid": "o", "preferred_username": "ada@firm.example", "email": "ada@firm.example", "email_verified": true`},
		"a group that is a number":  {claims: `"groups": [9007199254740993]`, role: protocol.Speaker},
		"Google Workspace":          {claims: byGoogle + `"email": "bo@firm.example", "hd": "firm.example"`, role: protocol.Audience},
		"Google's private account":  {claims: byGoogle + `"email": "ada@firm.example"`, why: "not verified"},
		"Okta's lone group":         {claims: `"groups": "Leaders"`, role: protocol.Speaker},
		"Okta's id":                 {claims: `"sub": "00u7"`, role: protocol.Speaker},
		"Keycloak's path":           {claims: `"groups": ["/Leaders"]`, role: protocol.Speaker},
		"Keycloak's other path":     {claims: `"groups": ["/Choir/Leaders"]`},
		"Keycloak's realm role":     {claims: `"realm_access": {"roles": ["Leaders"]}`, groupsClaim: "realm_access.roles", role: protocol.Speaker},
		"Keycloak's chosen name":    {claims: `"preferred_username": "ada@firm.example", "email": "ada@firm.example", "email_verified": false`, why: "not verified"},
		"a contractor":              {claims: `"email": "cy@steno.example", "email_verified": true`, role: protocol.Captioner},
		"a verdict as a text":       {claims: `"email": "bo@firm.example", "email_verified": "true"`, role: protocol.Audience},
		"a domain that ends alike":  {claims: `"email": "bo@notfirm.example", "email_verified": true`},
		"a letter that folds alike": {claims: `"email": "\u212aim@firm.example", "email_verified": true`, role: protocol.Audience},
	} {
		var stated claims
		if err := json.Unmarshal([]byte("{"+c.claims+"}"), &stated); err != nil {
			t.Fatal(name, err)
		}
		who := stated.person(&config.SignIn{IDClaim: "sub", GroupsClaim: cmp.Or(c.groupsClaim, "groups")})
		if role, why := list.RoleOf(who), stated.whyNotInvited(who, false); role != c.role || !strings.Contains(why, c.why) {
			t.Errorf("%s: the role is %q, not %q, or the refusal %q", name, role, c.role, why)
		}
	}
}

func TestOnlyAnAddressThatCameWithItsVerdictIsAnIDOrMatchesARule(t *testing.T) {
	const kim = "kim@firm.example"
	for i, c := range []struct {
		token, info string
		want        string
	}{
		{`{"email": "kim@firm.example"}`, `{"email": "kim@firm.example", "email_verified": true}`, kim},
		{`{}`, `{"email": "kim@firm.example", "email_verified": true}`, kim},
		{`{"email": "kim@firm.example", "email_verified": false}`, `{}`, ""},
		{`{"email_verified": true}`, `{"email": "kim@firm.example", "email_verified": false}`, ""},
		{`{"email_verified": true}`, `{"email": "kim@firm.example"}`, ""},
		{`{"email": "kim@firm.example"}`, `{"email": "eve@firm.example", "email_verified": true}`, ""},
	} {
		var token, info claims
		if json.Unmarshal([]byte(c.token), &token) != nil || json.Unmarshal([]byte(c.info), &info) != nil {
			t.Fatal("case", i, "is no JSON")
		}
		settings := &config.SignIn{IDClaim: "email"}
		who := token.over(info, settings).person(settings)
		if who.ID != c.want || strings.Join(who.Addresses, "") != c.want {
			t.Errorf("case %d gives %+v", i, who)
		}
	}
}
