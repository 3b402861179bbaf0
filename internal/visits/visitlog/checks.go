package visitlog

import (
	"errors"

	"trunkline/internal/base/pack"
)

// Checks stands for a meeting whose records are the results of network tests. So they are read, erased and expired like visits.
// No meeting can have this name.
const Checks = "\x00checks"

var errCheckUnsaved = errors.New("too few relays have saved the result")

// SaveCheck returns once other relays have a result too.
func (l *Log) SaveCheck(result []byte) (err error) {
	var saved func() bool
	l.do(func() {
		end, refusal := l.streams.Commit(visitsOf+Checks, dated(l.config.Date()).Text(string(result)))
		saved, err = func() bool { return l.streams.Committed(visitsOf+Checks, end) }, refusal
	})
	if err == nil && !l.await(stallPatience, saved) {
		return errCheckUnsaved
	}
	return err
}

// Checks returns what was given to SaveCheck.
func (c Contents) Checks() (results [][]byte) {
	for _, s := range c.Streams {
		for _, record := range s.Records {
			r := pack.NewReader(record)
			r.Byte()
			r.Int()
			results = append(results, []byte(r.Text()))
		}
	}
	return results
}
