package main

import (
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
)

const sampleCluster = "../../internal/config/testdata/cluster.yaml"

func runLine(t *testing.T, line string) (code int, stdout, stderr string) {
	t.Helper()
	var out, errs strings.Builder
	code = run(t.Context(), strings.Fields(line), &out, &errs)
	return code, strings.TrimSpace(out.String()), errs.String()
}

func TestKeyCheckAndToken(t *testing.T) {
	_, key, _ := runLine(t, "key")
	t.Setenv("TRUNKLINE_KEY", key)
	if code, out, errs := runLine(t, "check --config "+sampleCluster); code != 0 || !strings.Contains(out, "relay west-1 in west") {
		t.Fatalf("exit %d: %s%s", code, out, errs)
	}
	_, signed, _ := runLine(t, "token --config "+sampleCluster+" --meeting m --subject u --valid-for 1h --offline")
	cluster, err := config.Load(sampleCluster)
	if err != nil {
		t.Fatal(err)
	}
	claims, err := token.Verify(cluster.Key, signed, time.Now())
	if err != nil || claims.Meeting != "m" || claims.Subject != "u" || claims.Role != token.Audience || time.Until(claims.Expires) > time.Hour {
		t.Errorf("%+v, %v", claims, err)
	}
}

func TestBadInputExitsWithItsCause(t *testing.T) {
	t.Setenv("TRUNKLINE_KEY", "")
	const who = " --meeting m --subject u"
	for line, want := range map[string]string{
		"token --config " + sampleCluster + who:                        "cluster.yaml:1: key_env",
		"token --config " + sampleCluster + who + " --role admin":      "--role",
		"token --config " + sampleCluster + who + " --valid-for never": "--valid-for",
		"check --config absent.yaml":                                   "absent.yaml",
		"dance":                                                        "dance",
	} {
		if code, out, errs := runLine(t, line); code != exitBadInput || out != "" || !strings.Contains(errs, want) {
			t.Errorf("%s: exit %d: %s%s", line, code, out, errs)
		}
	}
}
