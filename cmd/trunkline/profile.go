//go:build profile

package main

import (
	"log"
	"os"
	"runtime/pprof"
	"time"
)

// A build for bench/pgo/renew has each process write a CPU profile of its first minute into $PROFILES.
func init() {
	file, err := os.CreateTemp(os.Getenv("PROFILES"), "*.pprof")
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		log.Fatal(err)
	}
	time.AfterFunc(time.Minute, pprof.StopCPUProfile)
}
