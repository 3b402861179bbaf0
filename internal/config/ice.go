package config

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"

	"trunkline/internal/config/strictyaml"
	"trunkline/protocol"
)

// credentialLife outlasts a meeting, since a TURN server checks it again at each refresh.
const credentialLife = 24 * time.Hour

// iceURL is RFC 7064's and RFC 7065's, and safe to put in a header.
var iceURL = regexp.MustCompile(`^(stuns?:` + hostAndPort + `|turns?:` + hostAndPort + `(\?transport=(udp|tcp))?)$`)

const hostAndPort = `([\w.-]+|\[[0-9a-fA-F:.]+\])(:\d{1,5})?`

// ICEServer is one of the operator's own STUN or TURN servers. A TURN server has either a Username
// and a Credential, or a secret from which each client gets its own.
type ICEServer struct {
	URLs       []string `yaml:"urls,required,flow"`
	Username   string   `yaml:"username,omitempty"`
	Credential string   `yaml:"credential,omitempty"`
	SecretFile string   `yaml:"secret_file,omitempty"`
	SecretEnv  string   `yaml:"secret_env,omitempty"`
}

// ICEServers have been checked, and their secrets read.
type ICEServers []iceServer

type iceServer struct {
	protocol.ICEServer
	secret string
}

// For returns the servers with one participant's credentials, in the scheme of coturn's use-auth-secret.
func (servers ICEServers) For(participant string, now time.Time) (granted []protocol.ICEServer) {
	for _, server := range servers {
		if server.secret != "" {
			server.Username = fmt.Sprintf("%d:%s", now.Add(credentialLife).Unix(), participant)
			mac := hmac.New(sha1.New, []byte(server.secret))
			mac.Write([]byte(server.Username))
			server.Credential = base64.StdEncoding.EncodeToString(mac.Sum(nil))
		}
		granted = append(granted, server.ICEServer)
	}
	return granted
}

func (c *checker) addICEServer(at strictyaml.Place, server ICEServer) error {
	if len(server.URLs) == 0 {
		return at.At("urls").Errorf("name at least one")
	}
	turn := false
	for i, url := range server.URLs {
		turn = turn || strings.HasPrefix(url, "turn")
		if !iceURL.MatchString(url) {
			return at.At("urls", i).Errorf("must be like turn:turn.example.com:3478, turns:turn.example.com:443?transport=tcp or stun:stun.example.com")
		}
	}
	ways := 0
	for _, way := range []string{server.Credential, server.SecretFile, server.SecretEnv} {
		if way != "" {
			ways++
		}
	}
	if ways > 1 || turn && ways == 0 || (server.Username == "") != (server.Credential == "") {
		return at.Errorf("a TURN server needs username and credential, or secret_file, or secret_env: exactly one of these")
	}
	if strings.ContainsFunc(server.Username+server.Credential, unicode.IsControl) {
		return at.Errorf("the username or credential has a control character")
	}
	secret, err := c.readSecret(at, server.SecretFile, server.SecretEnv)
	if err != nil {
		return err
	}
	c.ICEServers = append(c.ICEServers, iceServer{protocol.ICEServer{URLs: server.URLs, Username: server.Username, Credential: server.Credential}, secret})
	return nil
}
