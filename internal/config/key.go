package config

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config/strictyaml"
)

// NewKey returns a random cluster key, as File.Key holds it.
func NewKey() string {
	var key cluster.Key
	_, _ = rand.Read(key[:]) // never fails
	return hex.EncodeToString(key[:])
}

// maxKeys bounds the work of refusing a forged token or hello.
const maxKeys = 4

// readKeys finds the cluster keys. Its errors never quote them.
func (f *File) readKeys(root strictyaml.Place, dir string) ([]cluster.Key, error) {
	var given []string
	for _, name := range []string{"key", "key_file", "key_env"} {
		if root.At(name).Present() {
			given = append(given, name)
		}
	}
	if len(given) == 0 {
		return nil, root.Errorf("the cluster key is missing: give key, key_file or key_env (`trunkline key` makes one)")
	}
	var err error
	at, text := root.At(given[len(given)-1]), f.Key
	switch {
	case len(given) > 1:
		return nil, at.Errorf("%s already gives the cluster key: keep one of them", given[0])
	case given[0] == "key_file":
		text, err = readSecretFile(at, dir, f.KeyFile)
	case given[0] == "key_env":
		text, err = readSecretVariable(at, f.KeyEnv)
	}
	if err != nil {
		return nil, err
	}
	keys, err := parseKeys(text)
	if err != nil {
		return nil, at.Errorf("%v", err)
	}
	return keys, nil
}

// ReadKey reads the first key of a file such as key_file names.
func ReadKey(path string) (cluster.Key, error) {
	keys, err := ReadKeys(path)
	if err != nil {
		return cluster.Key{}, err
	}
	return keys[0], nil
}

// ReadKeys reads all of them.
func ReadKeys(path string) ([]cluster.Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseKeys(string(text))
}

// parseKeys reads one key, or during a rotation several with white space between them.
func parseKeys(text string) (keys []cluster.Key, err error) {
	words := strings.Fields(strings.TrimPrefix(text, "\ufeff"))
	if len(words) == 0 {
		words = []string{""}
	}
	for _, word := range words {
		key, err := parseKey(word)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	if len(keys) > maxKeys {
		return nil, fmt.Errorf("there are %d cluster keys, and the limit is %d: remove the oldest", len(keys), maxKeys)
	}
	return keys, nil
}

func parseKey(text string) (cluster.Key, error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != len(cluster.Key{}) {
		return cluster.Key{}, errors.New("the cluster key must be 64 hexadecimal digits (`trunkline key` makes one)")
	}
	if cluster.Key(key) == (cluster.Key{}) {
		return cluster.Key{}, errors.New("the cluster key is all zeros (`trunkline key` makes a random one)")
	}
	return cluster.Key(key), nil
}
