package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestASecretInPlaceOfItsNameIsNotQuoted(t *testing.T) {
	secret, key := NewKey(), "key: "+NewKey()+"\n"
	const rest = "regions: [{name: east, relays: [{name: east-1, data_dir: d, link: {listen: '127.0.0.1:1'}, media: {listen: '127.0.0.1:2'}, http: {listen: '127.0.0.1:3'}}]}]\n"
	for _, mistake := range []string{
		"key_file: SECRET", "key_env: SECRET",
		key + "webhook: {url: 'https://app.test', secret_env: SECRET}", key + "webhook: {url: 'https://app.test', secret_file: SECRET}",
		key + "ice_servers: [{urls: ['turn:turn.test'], secret_env: SECRET}]", key + "ice_servers: [{urls: ['turn:turn.test'], secret_file: SECRET}]",
	} {
		path := filepath.Join(t.TempDir(), "cluster.yaml")
		if err := os.WriteFile(path, []byte(rest+strings.Replace(mistake, "SECRET", "x"+secret, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path)
		if err == nil || strings.Contains(err.Error(), secret) || !strings.Contains(err.Error(), "_file") && !strings.Contains(err.Error(), "_env") {
			t.Errorf("%s: %v", mistake, err)
		}
	}
}

func TestASecretThatATypoHasMadeAKeyIsNotQuoted(t *testing.T) {
	for _, typo := range []string{"credential Hunter2", "credential:Hunter2", "credential=Hunter2", "Hunter2", "credential: a,Hunter2", "credential Hunter2, credential Hunter2"} {
		_, err := (&Source{Text: []byte("ice_servers: [{urls: ['turn:turn.test'], username: u, " + typo + "}]")}).Load(nil)
		if err == nil || strings.Contains(err.Error(), "unter2") || !strings.Contains(err.Error(), ":1: ") {
			t.Errorf("%s: %v", typo, err)
		}
	}
}

func TestASecretThatBeginsWithASignOfYAMLIsNotQuoted(t *testing.T) {
	for _, sign := range "*|>&!@" {
		_, err := (&Source{Text: []byte("ice_servers:\n  - credential: " + string(sign) + "Hunter2\n")}).Load(nil)
		if err == nil || strings.Contains(err.Error(), "unter2") {
			t.Errorf("%c: %v", sign, err)
		}
	}
}
