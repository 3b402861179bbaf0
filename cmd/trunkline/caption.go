package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/client"
	"trunkline/internal/activity"
	"trunkline/internal/auth/token"
	"trunkline/internal/captioning"
	"trunkline/protocol"
)

type captionCommand struct {
	URL      []string `required:"" help:"Any relay's URL. More guard against its being down."`
	Token    string   `required:"" env:"TRUNKLINE_TOKEN" help:"The meeting's token, with the role captioner."`
	Language string   `default:"en" help:"That of the captions, such as pt-BR (default ${default})."`
	From     string   `placeholder:"TAG" help:"Translate the captions of this language, in place of recognising speech."`
	Command  []string `arg:"" help:"After --: a command that reads 16-bit little-endian mono sound at 16 kHz, and prints a line for each utterance. With --from it reads a line for each caption, and prints its translation."`
}

func (c *captionCommand) Validate() error {
	// A host's token would hear the rehearsal, and its last words could be posted when the meeting is live.
	var claims token.Payload
	if _, _, err := jwt.NewParser().ParseUnverified(c.Token, &claims); err != nil || claims.Role != token.Captioner {
		return errors.New("--token must come from trunkline token --role captioner")
	}
	if !activity.IsLanguage(c.Language) {
		return errors.New("--language takes a tag, such as en or pt-BR")
	}
	if c.From != "" && !activity.IsLanguage(c.From) {
		return errors.New("--from takes a tag, such as en or pt-BR")
	}
	if c.From != "" && captioning.IsIn(c.Language, c.From) {
		return fmt.Errorf("--from %s would translate its own captions: give the --language to translate into", c.From)
	}
	return nil
}

func (c *captionCommand) join(ctx context.Context) (*captioning.Captioner, error) {
	if c.From != "" {
		return captioning.JoinToTranslate(ctx, c.URL, c.Token, c.From)
	}
	return captioning.Join(ctx, c.URL, c.Token)
}

// captionProgram is a recogniser or translator that runs.
type captionProgram struct {
	input io.WriteCloser
	text  io.Reader
	// end kills it, and gives the error of one that had failed by itself.
	end func() error
}

func (c *captionCommand) start(ctx context.Context) (captionProgram, error) {
	running, stop := context.WithCancel(ctx)
	program := exec.CommandContext(running, c.Command[0], c.Command[1:]...)
	program.Stderr = os.Stderr
	input, inErr := program.StdinPipe()
	text, outErr := program.StdoutPipe()
	if err := errors.Join(inErr, outErr, program.Start()); err != nil {
		stop()
		return captionProgram{}, exitError{exitBadInput, fmt.Errorf("start the recogniser or translator: %w", err)}
	}
	return captionProgram{input, text, func() error {
		stop()
		if outcome := program.Wait(); program.ProcessState.ExitCode() > 0 {
			return outcome
		}
		return nil
	}}, nil
}

// follow runs a program to its end, and another in place of each that is slow.
func (c *captionCommand) follow(ctx context.Context, captioner *captioning.Captioner, program captionProgram) error {
	for {
		err := captioner.Run(ctx, c.Language, program.input, program.text, slog.Default())
		if failure := program.end(); failure != nil && errors.Is(err, captioning.ErrRecogniserEnded) {
			return fmt.Errorf("%w: %w", err, failure)
		} else if !errors.Is(err, captioning.ErrStartAgain) {
			return err
		}
		program, err = c.start(ctx)
		if err != nil {
			return err
		}
	}
}

func (c *captionCommand) Run(ctx context.Context) error {
	program, err := c.start(ctx)
	if err != nil {
		return err
	}
	captioner, err := c.join(ctx)
	joined := err == nil
	if joined {
		err = c.follow(ctx, captioner, program)
		_ = captioner.Leave(context.WithoutCancel(ctx)) // or else the session expires
	} else {
		_ = program.end()
	}
	if refused, is := errors.AsType[*client.RefusedError](err); ctx.Err() != nil || joined && is && refused.Reason == protocol.MeetingEnded {
		return nil
	}
	return err
}
