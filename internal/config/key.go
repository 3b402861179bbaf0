package config

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"os"
	"strings"

	"trunkline/internal/cluster"
	"trunkline/internal/strictyaml"
)

// NewKey returns a random cluster key, as File.Key holds it.
func NewKey() string {
	var key cluster.Key
	_, _ = rand.Read(key[:]) // never fails
	return hex.EncodeToString(key[:])
}

// readKey finds the cluster key. Its errors never quote it.
func (f *File) readKey(root strictyaml.Place, dir string) (cluster.Key, error) {
	var given []string
	for _, name := range []string{"key", "key_file", "key_env"} {
		if root.At(name).Present() {
			given = append(given, name)
		}
	}
	if len(given) == 0 {
		return cluster.Key{}, root.Errorf("the cluster key is missing: give key, key_file or key_env (`trunkline key` makes one)")
	}
	at, text := root.At(given[len(given)-1]), f.Key
	switch {
	case len(given) > 1:
		return cluster.Key{}, at.Errorf("%s already gives the cluster key: keep one of them", given[0])
	case given[0] == "key_file":
		data, err := os.ReadFile(resolve(dir, f.KeyFile))
		if err != nil {
			return cluster.Key{}, at.Errorf("%v", err)
		}
		text = string(data)
	case given[0] == "key_env":
		if text = os.Getenv(f.KeyEnv); text == "" {
			return cluster.Key{}, at.Errorf("this environment variable is not set")
		}
	}
	key, err := parseKey(text)
	if err != nil {
		return key, at.Errorf("%v", err)
	}
	return key, nil
}

// ReadKey reads a file such as key_file names.
func ReadKey(path string) (cluster.Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return cluster.Key{}, err
	}
	return parseKey(string(text))
}

func parseKey(text string) (cluster.Key, error) {
	key, err := hex.DecodeString(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")))
	if err != nil || len(key) != len(cluster.Key{}) {
		return cluster.Key{}, errors.New("the cluster key must be 64 hexadecimal digits (`trunkline key` makes one)")
	}
	if cluster.Key(key) == (cluster.Key{}) {
		return cluster.Key{}, errors.New("the cluster key is all zeros (`trunkline key` makes a random one)")
	}
	return cluster.Key(key), nil
}
