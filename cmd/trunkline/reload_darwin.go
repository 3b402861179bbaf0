package main

import (
	"context"
	"errors"
)

func dataDirOf(context.Context, int, string) (string, error) {
	return "", errors.New("no file lists it, and there is no /proc")
}
