package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

const pollEvery = 50 * time.Millisecond

// errAbsent says that a script has reached into something that the page does not have just now.
var errAbsent = errors.New("it is not there")

// outcomeOf tells a script's own reach into nothing from the same error in the product, which is a fault.
const outcomeOf = `(async () => ({ value: (await (%s)) ?? null }))().catch((error) => {
	const absent = error instanceof TypeError && /\b(undefined|null)\b/.test(error.message) && !/\/(src|page|console)\/\S*\.js/.test(error.stack);
	if (absent) return { absent: error.message };
	throw error;
}).then(JSON.stringify)`

// once runs a script, and returns its value as JSON. Each %s in it stands for the next argument, as JSON.
func (p *Tab) once(format string, args []any) (json.RawMessage, error) {
	literals := make([]any, len(args))
	for i, arg := range args {
		literals[i] = Must(json.Marshal(arg))(p.T)
	}
	ctx, cancel := context.WithTimeout(p.Ctx, Patience)
	defer cancel()
	text, err := p.run(ctx, fmt.Sprintf(outcomeOf, fmt.Sprintf(format, literals...)))
	if err != nil {
		return nil, err
	}
	var outcome struct {
		Value  json.RawMessage
		Absent string
	}
	outcome.Value = json.RawMessage("null") // JSON has no function
	err = json.Unmarshal([]byte(text), &outcome)
	if outcome.Absent != "" {
		err = fmt.Errorf("%w: %s", errAbsent, outcome.Absent)
	}
	return outcome.Value, err
}

// until runs a script until all that it reaches into is there, and its value suits.
func (p *Tab) until(patience time.Duration, suits func(json.RawMessage) bool, format string, args []any) json.RawMessage {
	p.T.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(pollEvery) {
		value, err := p.once(format, args)
		switch {
		case err == nil && suits(value):
			return value
		case err != nil && !errors.Is(err, errAbsent):
			p.T.Fatalf("%s: %v", format, err)
		case time.Now().After(deadline):
			says, _ := p.once(p.Describe, nil)
			p.T.Fatalf("waited in vain for %s %v\nit is %s (%v)\nthe page says: %s", format, args, value, err, says)
		}
	}
}

// Eval returns an expression's value. Each %s in it stands for the next argument, as JSON.
// It is run again while it reaches into something that is undefined or null, so it should reach for all before it acts.
func Eval[T any](p *Tab, format string, args ...any) (value T) {
	p.T.Helper()
	if err := json.Unmarshal(p.until(Patience, func(json.RawMessage) bool { return true }, format, args), &value); err != nil {
		p.T.Fatalf("%s: %v", format, err)
	}
	return value
}

// Do is Eval with no value.
func (p *Tab) Do(format string, args ...any) {
	p.T.Helper()
	Eval[any](p, format, args...)
}

// Await waits until an expression is true.
func (p *Tab) Await(format string, args ...any) {
	p.T.Helper()
	p.AwaitWithin(Patience, format, args...)
}

// AwaitWithin is Await for work that gives way to all else on the machine.
func (p *Tab) AwaitWithin(patience time.Duration, format string, args ...any) {
	p.T.Helper()
	p.until(patience, func(value json.RawMessage) bool { return string(value) == "true" }, "Boolean(await ("+format+"))", args)
}

// AwaitValue waits until an expression has a value.
func (p *Tab) AwaitValue(want any, format string, args ...any) {
	p.T.Helper()
	wanted := string(Must(json.Marshal(want))(p.T))
	p.until(Patience, func(value json.RawMessage) bool { return string(value) == wanted }, format, args)
}

// Expect checks that an expression has a value now. It is for what must not have happened, and for what the page
// does in the same task as the last step. Whatever takes a message, a frame or a timer needs Await or AwaitValue.
func (p *Tab) Expect(want any, format string, args ...any) {
	p.T.Helper()
	if err := p.Finding(want, format, args...); err != nil {
		p.T.Error(err)
	}
}

// Finding is Expect for a value that a stop of the machine rightly changes. It returns what is wrong, for realtime.Judge.
func (p *Tab) Finding(want any, format string, args ...any) error {
	p.T.Helper()
	got, err := p.once(format, args)
	if err != nil {
		p.T.Fatalf("%s: %v", format, err)
	}
	if string(got) != string(Must(json.Marshal(want))(p.T)) {
		return fmt.Errorf("%s %v is %s, not %v", format, args, got, want)
	}
	return nil
}

// Turn runs a script that leads to another page, and waits until that has loaded. Scripts fail meanwhile.
func (p *Tab) Turn(format string, args ...any) {
	p.T.Helper()
	p.TurnUntil("true", format, args...)
}

// TurnUntil is Turn, through any number of pages to one on which an expression is true.
func (p *Tab) TurnUntil(holds, format string, args ...any) {
	p.T.Helper()
	p.Do("void (window.turning = setTimeout(() => "+format+"))", args...)
	ctx, cancel := context.WithTimeout(p.Ctx, Patience)
	defer cancel()
	for loaded := ""; loaded != "true"; time.Sleep(pollEvery) {
		if ctx.Err() != nil {
			p.T.Fatalf("%s leads to no other page on which %s\nthe page says: %v", format, holds, Eval[any](p, p.Describe))
		}
		loaded, _ = p.run(ctx, "String(!window.turning && document.readyState === 'complete' && "+holds+")")
	}
}
