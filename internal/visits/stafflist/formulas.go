package stafflist

import "regexp"

// A spreadsheet takes a cell that begins with one of these signs as a formula, which can read other cells and send them
// away. One that splits at another separator begins a cell after that too. An apostrophe before the sign makes it text.
const (
	cellStart = `((?:^|[,;\t\n])[\s"]*)`
	sign      = `([=+\-@])`
)

var (
	formula = regexp.MustCompile(cellStart + sign)
	defused = regexp.MustCompile(cellStart + `'` + sign)
	// harmless is a number, a telephone's too.
	harmless = regexp.MustCompile(`^[\d\s+\-.,/()]*$`)
)

// Defuse keeps a spreadsheet from running any part of a cell as a formula.
func Defuse(cell string) string {
	if harmless.MatchString(cell) {
		return cell
	}
	return formula.ReplaceAllString(cell, "$1'$2")
}

// restore undoes Defuse, so that a list that was written here names the same people when it is read again.
func restore(cell string) string { return defused.ReplaceAllString(cell, "$1$2") }
