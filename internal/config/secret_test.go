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
