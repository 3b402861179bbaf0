package pagetest

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// reading opens a page in a browser whose person reads some languages. It must not come out in English.
func (open opener) reading(tags, url string) *tab {
	p := open.blank(`Object.defineProperty(navigator, "languages", {value: "` + tags + `".split(",")})`)
	// It may load itself anew, in the host's language.
	p.TurnUntil("document.documentElement.lang !== 'en' && visible('#join:not([aria-disabled])').length > 0", "location.assign(%s)", url)
	return p
}

// hasNoEnglish checks the words that are seen, and those that are only read out.
func (p *tab) hasNoEnglish() {
	p.T.Helper()
	p.Expect(nil, `visible("body *:not(kbd, time, [lang], [name=output], [name=output] *)")
		.flatMap((node) => [...[...node.childNodes].map((child) => child.data), node.ariaLabel, node.placeholder]).join(" ")
		.replace(/Trunkline|east-\d|HTTPS|`+rig.MeetingName+`/g, "").match(/[a-z]{3,}.{0,30}/gi)`)
}

func TestThePageIsInTheLanguageOfItsReader(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	open.page(c.invitation("佐藤", token.Speaker, "east-1")).enter()
	p := open.reading("de,ja-JP,en", c.invitation("鈴木", token.Audience, "east-1"))
	p.Await("says('鈴木 として') && says('言語モデル') && document.documentElement.lang === 'ja'")
	p.hasNoEnglish()
	p.Screenshot("language-lobby")
	p.enterBy("参加", "混雑")
	p.stageMoves("佐藤")
	for _, name := range []string{"手を挙げる", "リアクションする", "チャット", "質問", "設定"} {
		p.press(name)
		p.hasNoEnglish()
	}
	p.Screenshot("language-settings")

	t.Log("another choice outlasts the reload that it takes")
	p.Turn("visible('[name=page-language]').map((list) => list.onchange(list.value = 'pt-BR'))")
	p.stageMoves("佐藤")
	p.press("Sair da reunião")
	p.Await("says('Você saiu da reunião')")
}

func TestCaptionsAreTranslatedThroughACrashAndFollowTheBrowserAndThenTheHost(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	c.setUp("--open", "--language", "pt-BR")
	for language, script := range map[string]string{"ja": "s/Good morning/おはようございます/", "pt-BR": "s/Good morning/Bom dia/"} {
		translator := exec.CommandContext(t.Context(), rig.Must(rig.Build())(t), "caption", "--url", c.URL("east-2"), "--token", c.Token(language, token.Captioner),
			"--from", "en", "--language", language, "--", "sed", "-u", script)
		rig.Must(0, translator.Start())(t)
		t.Cleanup(func() { _ = translator.Wait() })
	}
	ada := open.page(c.invitation("Ada", token.Host, "east-1")).enter()
	mei := open.reading("ja-JP", c.invitation("Mei", token.Audience, "east-2")).enterBy("参加", "混雑")
	jan := open.reading("de-DE", c.invitation("Jan", token.Audience, "east-3")).enterBy("Entrar", "ocupados")
	// The translators may not have joined yet, and they leave out what came before.
	greet := func(whom string) {
		t.Helper()
		for p, want := range map[*tab]string{mei: "おはようございます ", jan: "Bom dia "} {
			shown := fmt.Sprintf("(visible('#captions:not(.on)')[0]?.click(), visible('#caption-lines p').at(-1)?.textContent === %q)", want+whom)
			for deadline := time.Now().Add(rig.Patience); !rig.Eval[bool](p.Tab, shown); time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					t.Fatalf("never %s%s, but %s", want, whom, rig.Eval[string](p.Tab, "document.body.innerText"))
				}
				ada.Do(pageMeeting+".activity.post({kind: 'caption', language: 'en', text: %s}).catch(() => {})", "Good morning "+whom)
			}
		}
	}
	greet("Ada")
	c.Process("east-2").Kill()
	greet("Bo")
	mei.Expect(false, "says('Bom dia') || says('Good morning')")
	mei.Screenshot("captions-ja")
	jan.onAPhone()
	jan.Await(fitsItsWidth)
	jan.Screenshot("captions-default")
}
