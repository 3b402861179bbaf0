package main

import (
	"context"
	"errors"
	"fmt"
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
	URL        []string `required:"" help:"Any relay's URL. More guard against its being down."`
	Token      string   `required:"" env:"TRUNKLINE_TOKEN" help:"The meeting's token, with the role captioner."`
	Language   string   `default:"en" help:"That of the captions, such as pt-BR (default ${default})."`
	Recogniser []string `arg:"" help:"After --: a command that reads 16-bit little-endian mono sound at 16 kHz, and prints a line for each utterance."`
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
	return nil
}

func (c *captionCommand) Run(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	recogniser := exec.CommandContext(running, c.Recogniser[0], c.Recogniser[1:]...)
	recogniser.Stderr = os.Stderr
	sound, inErr := recogniser.StdinPipe()
	text, outErr := recogniser.StdoutPipe()
	if err := errors.Join(inErr, outErr, recogniser.Start()); err != nil {
		return exitError{exitBadInput, fmt.Errorf("start the recogniser: %w", err)}
	}
	captioner, err := captioning.Join(ctx, c.URL, c.Token)
	joined := err == nil
	if joined {
		err = captioner.Run(ctx, c.Language, sound, text, slog.Default())
		_ = captioner.Leave(context.WithoutCancel(ctx)) // or else the session expires
	}
	stop()
	outcome := recogniser.Wait()
	switch refused, is := errors.AsType[*client.RefusedError](err); {
	case ctx.Err() != nil, joined && is && refused.Reason == protocol.MeetingEnded:
		return nil
	case errors.Is(err, captioning.ErrRecogniserEnded) && recogniser.ProcessState.ExitCode() > 0:
		return fmt.Errorf("%w: %w", err, outcome)
	}
	return err
}
