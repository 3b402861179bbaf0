package config

import (
	"errors"
	"os"
	"strings"

	"trunkline/internal/config/strictyaml"
)

// The errors here never quote the name of a file or a variable, since the secret itself is often put there by mistake.

// readSecret returns the text in a file or an environment variable, or nothing if neither is named.
func (c *checker) readSecret(at strictyaml.Place, file, variable string) (secret string, err error) {
	name := file + "$" + variable
	switch known := c.Source.Secrets[name]; {
	case known != "" || file+variable == "":
		return known, nil
	case file != "":
		secret, err = readSecretFile(at.At("secret_file"), c.dir, file)
	default:
		secret, err = readSecretVariable(at.At("secret_env"), variable)
	}
	c.Source.Secrets[name] = secret
	return secret, err
}

func readSecretFile(at strictyaml.Place, dir, file string) (string, error) {
	text, err := os.ReadFile(resolve(dir, file))
	if err != nil {
		return "", at.Errorf("this file cannot be read: %v (a relative path starts from the cluster file's directory)", errors.Unwrap(err))
	}
	secret := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	if secret == "" {
		return "", at.Errorf("this file is empty")
	}
	return secret, nil
}

func readSecretVariable(at strictyaml.Place, variable string) (string, error) {
	secret := os.Getenv(variable)
	if secret == "" {
		return "", at.Errorf("this environment variable is not set")
	}
	return secret, nil
}
