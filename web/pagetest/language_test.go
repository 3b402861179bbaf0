package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// reading opens a page in a browser whose person reads some languages.
func (open opener) reading(tags, url string) *tab {
	p := open.blank(`Object.defineProperty(navigator, "languages", {value: "` + tags + `".split(",")})`)
	p.Act(chromedp.Navigate(url))
	p.Await("visible('#join:not([aria-disabled])').length")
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
