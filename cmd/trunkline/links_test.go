package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestLinksForAListAsPeopleSaveIt(t *testing.T) {
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1})
	link := regexp.MustCompile(`(http[^#]*)/#token=([\w.-]+)`)
	doors := map[string]string{c.HTTP("east-1"): "east", c.HTTP("west-1"): "west", "https://meet.test": "own"}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id\tname\trole\r\n7\t\tHost\r\n")
	for _, test := range []struct{ list, flags, want string }{
		{"\ufeffName;E-Mail;Role\r\n\"Müller; Zoë \"\"Z\"\"\";z@x ;Speaker\r\n;;\r\nRoe, Bo;b@x\r\n", "",
			"\ufeffName;E-Mail;Role;link\r\n\"Müller; Zoë \"\"Z\"\"\";z@x ;Speaker;<east z@x Müller; Zoë \"Z\" speaker>\r\nRoe, Bo;b@x;;<east b@x Roe, Bo audience>\r\n"},
		{"sep=;\n\"a,b,c\";id;Region\n\"two\nlines\";007;WEST;", "", "a,b,c;id;Region;link\n\"two\nlines\";007;WEST;<west 007  audience>\n"},
		{wide, "", "\ufeffid\tname\trole\tlink\r\n7\t\tHost\t<east 7  host>\r\n"},
		{"Nr, link, Wer\r1, old, \"Roe, Bo\"\r", "--subject=nr --name=Wer --url=https://meet.test/", "Nr,link,Wer\n1,<own 1 Roe, Bo audience>,\"Roe, Bo\"\n"},
		{"id,name,tel\n@a,=D2,+1 (555) 010-9\nb, =D2,-2+A1\nc,x;=A2;,\n'@d,\"=HYPERLINK(\"\"u\"\"&D2)\",\n", "",
			"id,name,tel,link\n'@a,'=D2,+1 (555) 010-9,<east @a =D2 audience>\nb,'=D2,'-2+A1,<east b =D2 audience>\nc,x;'=A2;,,<east c x;=A2; audience>\n" +
				"'@d,\"'=HYPERLINK(\"\"u\"\"&D2)\",,<east @d =HYPERLINK(\"u\"&D2) audience>\n"},
		{"id,region\n1,EMEA\n", "--url=https://meet.test", "id,region,link\n1,EMEA,<own 1  audience>\n"},
		{"Staff, 5\" discs\nSubject:;All hands\n;;\nName;Email\nBo;b@x\n", "", "Name;Email;link\nBo;b@x;<east b@x Bo audience>\n"},
		{"Staff,,\n\"as of\nMay\",,\nNr,Name,Team\n1,Bo,\n", "--subject=Nr", "Nr,Name,Team,link\n1,Bo,,<east 1 Bo audience>\n"},

		{"id,region\n1,\n2,wset\n", "", `:3: there is no region "wset": use one of east, west`},
		{"id,name\n1,M\xfcller\n", "", `line 2 is not UTF-8 text: save the list as "CSV UTF-8"`},
		{"id,name\n1,Roe, Bo\n", "", "line 2 has 3 cells"},
		{"id,name\n1,\"Bo\n2,Cy\n", "", "line 2"},
		{"a@x,Ada\nb@x,Bo\n", "", "no column is called subject, id or email"},
		{"id\n1\n", "--name=Wer", `no column is called "Wer"`},
		{"id\n", "", "it lists nobody"},
		{"id,role\n1,CEO\n", "", ":2: the role must be host, speaker, guest, interpreter, captioner or audience"},
		{"id,role,language\n1,,Deutsch\n2,Interpreter,ja\n", "", "id,role,language,link\n1,,Deutsch,<east 1  audience>\n2,Interpreter,ja,<east 2  interpreter>\n"},
		{"id,role\n1,interpreter\n", "", ":2: an interpreter needs a language"},
		{"id,role,language\n1,interpreter,jp\n", "", `:2: "jp" is no language`},
		{"id,name\n,Ada\n", "", ":2: the subject is empty"},
		{"Staff\n\nname,id\nSales,\nAda,1\n", "", `:4: the subject is empty: fill in "id", or delete the row if it is a title`},
		{"Staff\nNr,Name\n1,Ada\n", "", "delete any title above the headings"},
		{"id\n1\n2\n1\n", "", `:4: "1" is on line 2 too`},
		{"id\n1\n", "--url=meet.test", "--url must be like"},
		{"id\n1\n", "--valid-for=91d", "--valid-for must be"},
	} {
		path := filepath.Join(t.TempDir(), "staff.csv")
		if err := os.WriteFile(path, []byte(test.list), 0o600); err != nil {
			t.Fatal(err)
		}
		var stdout, stderr strings.Builder
		code := run(t.Context(), append([]string{"links", path, "--config", c.File(), "--meeting=m", "--valid-for=7d"}, strings.Fields(test.flags)...), &stdout, &stderr)
		got := link.ReplaceAllStringFunc(stdout.String(), func(found string) string {
			parts := link.FindStringSubmatch(found)
			claims, err := token.Verify(c.Config.Key, parts[2], time.Now().Add(6*24*time.Hour))
			if err != nil || claims.Meeting != "m" {
				t.Errorf("%+v, %v", claims, err)
			}
			return fmt.Sprintf("<%s %s %s %s>", doors[parts[1]], claims.Subject, claims.Name, claims.Role)
		})
		if refused := code == exitBadInput && got == "" && strings.Contains(stderr.String(), test.want); got != test.want && !refused {
			t.Errorf("%q gives %d %q %s, want %q", test.list, code, got, &stderr, test.want)
		}
	}
}

func TestLinksAskForAURLWhereTheFileListsNoRelay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "staff.csv")
	if err := os.WriteFile(path, []byte("id,region\n1,west\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for listed, says := range []string{"trunkline: the cluster file lists no relay: give", ":2: the cluster file lists no relay in west: "} {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: listed}, relaytest.Region{Name: "west"})
		command(t, []string{"links", path, "--config", c.File(), "--meeting=m", "--offline"}, exitBadInput, says)
	}
}
