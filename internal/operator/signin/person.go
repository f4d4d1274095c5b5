package signin

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
)

// Person is somebody whom the provider has vouched for.
type Person struct{ Name, Role string }

// validName leaves room for a prefix within the length of a token's name.
var validName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._@+-]{0,57}$`)

// claims are what a provider says of somebody.
type claims map[string]any

// find takes a claim's name, or else a path with dots, such as realm_access.roles.
func (c claims) find(name string) any {
	if value, found := c[name]; found {
		return value
	}
	outer, rest, _ := strings.Cut(name, ".")
	if inner, isObject := c[outer].(map[string]any); isObject {
		return claims(inner).find(rest)
	}
	return nil
}

// areEnough reports whether the claims have all that person looks at.
func (c claims) areEnough(config *cluster.SignIn) bool {
	return c.find(config.NameClaim) != nil && c.find(config.GroupsClaim) != nil && (config.NameClaim != "email" || c["email_verified"] != nil)
}

func (c claims) person(config *cluster.SignIn) (Person, error) {
	name, err := c.name(config)
	if err != nil {
		return Person{}, err
	}
	claimed := c.find(config.GroupsClaim)
	groups, isList := claimed.([]any)
	if !isList {
		groups = []any{claimed} // as some providers give a list of one
	}
	isIn := func(group string) bool { return slices.Contains(groups, any(group)) }
	for _, role := range []struct {
		name   string
		groups []string
	}{{api.RoleAdmin, config.Admin}, {api.RoleOperator, config.Operator}, {api.RoleViewer, config.Viewer}, {api.RoleResearcher, config.Researcher}} {
		if slices.ContainsFunc(role.groups, isIn) {
			return Person{name, role.name}, nil
		}
	}
	if claimed == nil {
		return Person{}, fmt.Errorf("the provider gave no claim %q for %s; an admin can check groups_claim and scopes in sign-in.yaml", config.GroupsClaim, name)
	}
	return Person{}, fmt.Errorf("%s is in no group that has a role here; the provider named %.300s", name, fmt.Sprintf("%q", groups))
}

func (c claims) name(config *cluster.SignIn) (string, error) {
	name, _ := c.find(config.NameClaim).(string)
	if name == "" {
		return "", fmt.Errorf("the provider gave no claim %q; an admin can check name_claim and scopes in sign-in.yaml", config.NameClaim)
	}
	if verified := c["email_verified"]; config.NameClaim == "email" && verified != true && verified != "true" {
		return "", fmt.Errorf("the provider has not verified the address %.80q", name)
	}
	if config.Domain != "" {
		local, domain, _ := strings.Cut(name, "@")
		if strings.Map(lowerASCII, domain) != strings.Map(lowerASCII, config.Domain) {
			return "", fmt.Errorf("the name %.80q does not end in @%s", name, config.Domain)
		}
		name = local
	}
	if !validName.MatchString(name) {
		return "", fmt.Errorf("the name %.80q is not 1 to 58 letters, digits and ._@+-; an admin can choose another name_claim in sign-in.yaml", name)
	}
	return name, nil
}

// lowerASCII leaves other letters alone, as Unicode's rules would take the Kelvin sign for a k.
func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}
