package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	members "trunkline/internal/membership/service"
)

// dataDirOf waits until a process has locked a log of members. The file need not say where that is.
func dataDirOf(ctx context.Context, pid int, relay string) (string, error) {
	for process := fmt.Sprint("/proc/", pid); ctx.Err() == nil; time.Sleep(reloadPoll) {
		line, _ := os.ReadFile(filepath.Join(process, "cmdline")) // or the next read fails too
		words := strings.FieldsFunc(string(line), func(r rune) bool { return r == 0 || r == '=' })
		if slices.Contains(words, "--name") && !slices.Contains(words, relay) {
			return "", errOtherRelay
		}
		descriptors, err := os.ReadDir(filepath.Join(process, "fd"))
		if err != nil {
			return "", err
		}
		for _, descriptor := range descriptors {
			open, err := os.Readlink(filepath.Join(process, "fd", descriptor.Name()))
			if err != nil && !errors.Is(err, os.ErrNotExist) { // or it has been closed
				return "", err
			}
			if dir, name := filepath.Split(open); name == filepath.Dir(members.LogPath) {
				return filepath.Join(process, "root", dir), nil
			}
		}
	}
	return "", ctx.Err()
}
