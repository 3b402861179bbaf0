// Package stafflist reads a table of people as spreadsheets and directories export it, and writes it back in the same style.
package stafflist

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// shownErrors is how many bad rows are named.
const shownErrors = 10

// mostTitles is how many lines may stand above the headings.
const mostTitles = 20

// List is a table whose first row names its columns.
type List struct {
	Header []string
	Rows   []Row

	comma        rune
	marked, crlf bool
}

// Row is one person.
type Row struct {
	Line  int
	cells []string
}

// Cell is empty for a column of -1.
func (r Row) Cell(column int) string {
	if column < 0 {
		return ""
	}
	return strings.TrimSpace(restore(r.cells[column]))
}

// Read takes UTF-8, or UTF-16 with a byte order mark; any line endings; and commas, semicolons or tabs. It skips empty rows,
// and any titles above the first row that has one of the keys as a heading.
func Read(from io.Reader, keys ...string) (*List, error) {
	raw, err := io.ReadAll(from)
	if err != nil {
		return nil, err
	}
	decoded, _, _ := transform.Bytes(encodings.BOMOverride(encodings.UTF8.NewDecoder()), raw) // what is wrong becomes RuneError
	l := &List{marked: !bytes.Equal(decoded, raw), crlf: bytes.Contains(decoded, []byte("\r\n"))}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded))
	if bad := strings.IndexAny(text, string(utf8.RuneError)+"\x00"); bad >= 0 {
		return nil, fmt.Errorf(`line %d is not UTF-8 text: save the list as "CSV UTF-8"`, 1+strings.Count(text[:bad], "\n"))
	}
	if first, rest, _ := strings.Cut(text, "\n"); len(first) == len("sep=;") && strings.HasPrefix(first, "sep=") { // Excel's hint
		text = "\n" + rest
	}
	text = withoutTitles(text, keys)
	l.comma = commaOf(text)
	for reader := newReader(text, l.comma); ; {
		cells, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(l.Rows) == 0:
			return nil, errors.New("it lists nobody: the first row names the columns, and each other is one person")
		case errors.Is(err, io.EOF):
			return l, nil
		case err != nil:
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		if err := l.add(line, cells); err != nil {
			return nil, err
		}
	}
}

// withoutTitles leaves empty lines in their place, so that the others keep their numbers. "Subject:" is a title's label, and no heading.
func withoutTitles(text string, keys []string) string {
	isKey := func(cell string) bool {
		return !strings.HasSuffix(strings.TrimSpace(cell), ":") && slices.ContainsFunc(keys, func(key string) bool { return plain(key) == plain(cell) })
	}
	for skipped, rest := 0, text; rest != "" && skipped <= mostTitles; skipped++ {
		cells, err := newReader(rest, commaOf(rest)).Read()
		if err == nil && slices.ContainsFunc(cells, isKey) {
			return strings.Repeat("\n", skipped) + rest
		}
		_, rest, _ = strings.Cut(rest, "\n")
	}
	return text
}

func newReader(text string, comma rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = comma, -1, comma != '\t'
	return reader
}

// commaOf picks the separator that gives the first row most cells. In a list of one column, a comma in a cell is then an error.
func commaOf(text string) rune {
	width := func(comma rune) int {
		cells, err := newReader(text, comma).Read()
		if err != nil {
			return 0
		}
		return len(cells)
	}
	return slices.MaxFunc([]rune(",;\t"), func(a, b rune) int { return width(a) - width(b) })
}

func blank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

func (l *List) add(line int, cells []string) error {
	switch width := len(l.Header); {
	case blank(cells):
	case l.Header == nil:
		l.Header = cells
	case len(cells) > width && !blank(cells[width:]):
		return fmt.Errorf("line %d has %d cells, and the first row %d: put quotes round a cell that has %q in it, and delete any title above the headings",
			line, len(cells), width, l.comma)
	default:
		l.Rows = append(l.Rows, Row{line, append(cells, make([]string, width)...)[:width]})
	}
	return nil
}

// plain makes "E-Mail" and "email" the same.
func plain(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// Column finds the column that was named, which must exist; or else the first of the usual ones, or -1.
func (l *List) Column(named string, usual ...string) (int, error) {
	find := func(name string) int {
		return slices.IndexFunc(l.Header, func(heading string) bool { return plain(heading) == plain(name) })
	}
	if named != "" && find(named) < 0 {
		return -1, fmt.Errorf("no column is called %q: they are %q", named, l.Header)
	} else if named != "" {
		return find(named), nil
	}
	for _, name := range usual {
		if column := find(name); column >= 0 {
			return column, nil
		}
	}
	return -1, nil
}

// AddColumn fills the column with a heading, which it adds if need be. Its error names the first few rows that failed.
func (l *List) AddColumn(file, heading string, fill func(Row) (string, error)) error {
	column, _ := l.Column("", heading)
	if column < 0 {
		column, l.Header = len(l.Header), append(l.Header, heading)
	}
	var failures []error
	for i, row := range l.Rows {
		cell, err := fill(row)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s:%d: %w", file, row.Line, err))
		}
		l.Rows[i].cells = append(row.cells, "")[:len(l.Header)]
		l.Rows[i].cells[column] = cell
	}
	if more := len(failures) - shownErrors; more > 0 {
		failures = append(failures[:shownErrors], fmt.Errorf("and %d more", more))
	}
	return errors.Join(failures...)
}

// Write gives UTF-8, with a byte order mark if the list had one. No cell of it is a formula.
func (l *List) Write(to io.Writer) error {
	if l.marked {
		if _, err := io.WriteString(to, "\ufeff"); err != nil {
			return err
		}
	}
	writer, table := csv.NewWriter(to), [][]string{l.Header}
	writer.Comma, writer.UseCRLF = l.comma, l.crlf
	for _, row := range l.Rows {
		table = append(table, row.cells)
	}
	for _, cells := range table {
		for i := range cells {
			cells[i] = Defuse(cells[i])
		}
	}
	return writer.WriteAll(table)
}
