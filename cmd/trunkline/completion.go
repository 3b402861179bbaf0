package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// The scripts ask the program for what may follow the words so far, and offer files if nothing does.
var completionScripts = map[string]string{
	"bash": `_trunkline() {
	COMPREPLY=($(compgen -W "$(trunkline complete -- "${COMP_WORDS[@]:1:COMP_CWORD-1}")" -- "${COMP_WORDS[COMP_CWORD]}"))
}
complete -o default -F _trunkline trunkline
`,
	"zsh": `_trunkline() { compadd -- $(trunkline complete -- "${(@)words[2,CURRENT-1]}") || _files }
compdef _trunkline trunkline
`,
	"fish": "complete -c trunkline -a '(trunkline complete -- (commandline -opc)[2..])'\n",
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of ${enum}."`
}

func (c *completionCommand) Run(stdout io.Writer) error {
	_, err := io.WriteString(stdout, completionScripts[c.Shell])
	return err
}

type completeCommand struct {
	Words []string `arg:"" optional:""`
}

func (c *completeCommand) Run(parsed *kong.Context, stdout io.Writer) error {
	_, err := fmt.Fprintln(stdout, strings.Join(candidates(parsed.Model.Node, c.Words), "\n"))
	return err
}

func candidates(command *kong.Node, words []string) (next []string) {
	last := ""
	for _, last = range words {
		if i := slices.IndexFunc(command.Children, func(child *kong.Node) bool { return child.Name == last }); i >= 0 {
			command = command.Children[i]
		}
	}
	for _, flag := range command.Flags {
		if last == "--"+flag.Name && !flag.IsBool() {
			return strings.FieldsFunc(flag.Enum, func(r rune) bool { return r == ',' })
		}
		next = append(next, "--"+flag.Name)
	}
	for _, argument := range command.Positional {
		if last == command.Name {
			return strings.FieldsFunc(argument.Enum, func(r rune) bool { return r == ',' })
		}
	}
	for _, child := range command.Children {
		if !child.Hidden {
			next = append(next, child.Name)
		}
	}
	return next
}
