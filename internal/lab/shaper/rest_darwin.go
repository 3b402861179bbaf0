package shaper

import "time"

func rest(span time.Duration) { time.Sleep(span) }
