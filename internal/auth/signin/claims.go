package signin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/issuers"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
)

const google = "https://accounts.google.com"

// claims are what a provider says of a person.
type claims issuers.Claims

func (c claims) texts(name string) []string { return issuers.Claims(c).Texts(name) }

func (c claims) text(name string) string { return issuers.Claims(c).Text(name) }

func (c claims) yes(name string) bool {
	return string(c[name]) == "true" || c.text(name) == "true" || c.text(name) == "1"
}

func (c claims) hasVerdict() bool {
	return c["email_verified"] != nil && string(c["email_verified"]) != "null"
}

// fromEntra is also true of a provider that passes Entra's claims on.
func (c claims) fromEntra() bool { return c.text("tid") != "" && c.text("oid") != "" }

func (c claims) fromGoogle() bool {
	return "https://"+strings.TrimPrefix(c.text("iss"), "https://") == google
}

// thin reports whether the userinfo endpoint may say more, as Okta's does. Those of Entra and Google never have groups.
func (c claims) thin(settings *config.SignIn) bool {
	lacks := !c.hasVerdict() || c.text("email") == "" || c.text(settings.GroupsClaim) == "" || c.text(settings.IDClaim) == ""
	return lacks && !c.fromEntra() && !c.fromGoogle()
}

// over fills an ID token's claims in from the userinfo endpoint's. A verdict counts only for the address that it came with.
func (c claims) over(info claims, settings *config.SignIn) claims {
	merged := claims{}
	maps.Copy(merged, info)
	maps.Copy(merged, c)
	for _, name := range []string{"email", settings.GroupsClaim, settings.IDClaim} {
		if c.text(name) == "" { // which hides nothing
			merged[name], _ = json.Marshal(info.texts(name))
		}
	}
	delete(merged, "email_verified")
	for _, source := range []claims{info, c} {
		if source.hasVerdict() && source.text("email") == merged.text("email") {
			merged["email_verified"] = source["email_verified"]
		}
	}
	return merged
}

// id is empty if it would be an address that anybody could have stated.
func (c claims) id(claim string) string {
	id := c.text(claim)
	if claim == "email" && !slices.ContainsFunc(c.addresses(), func(address string) bool { return strings.EqualFold(address, id) }) {
		return ""
	}
	return token.FitID(id)
}

func (c claims) person(settings *config.SignIn) access.Person {
	name := cmp.Or(c.text("name"), strings.TrimSpace(c.text("given_name")+" "+c.text("family_name")), c.text("preferred_username"), c.text("email"))
	return access.Person{ID: c.id(settings.IDClaim), Name: token.FitName(name), Addresses: c.addresses(), Groups: c.texts(settings.GroupsClaim)}
}

// addresses leaves out those that a person could have chosen for themselves.
func (c claims) addresses() (vouched []string) {
	email := c.text("email")
	switch {
	case c.fromEntra(): // its user names are in domains that their tenant owns, and its email is any text unless xms_edov says so
		if strings.Contains(c.text("iss"), "/"+c.text("tid")+"/") { // another issuer has its own user names
			vouched = append(c.texts("preferred_username"), c.texts("upn")...)
		}
		if c.yes("xms_edov") {
			vouched = append(vouched, email)
		}
	case c.fromGoogle() && c.text("hd") == "" && !strings.HasSuffix(email, "@gmail.com"): // a private account keeps a former employer's address
	case c.yes("email_verified"):
		vouched = c.texts("email")
	}
	return vouched
}

func (c claims) whyNotInvited(who access.Person, organises bool) string {
	lack := "is not invited to this meeting"
	if organises {
		lack = "is not an organiser"
	}
	words := fmt.Sprintf("You are signed in as %s, who %s.", cmp.Or(append(who.Addresses, who.Name, who.ID)...), lack)
	switch {
	case c.text("_claim_names.groups") != "":
		words += " Your account has too many groups for its provider to list. Ask the organiser to invite you by address."
	case c.id("email") == "" && c.text("email") != "":
		words += " Your provider has not verified your address."
	}
	return words
}
