package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/base/inspect"
	"trunkline/internal/lab/report"
)

const (
	lookAtLinesEvery = 2 * time.Second
	// viewerMbps is about what a synthetic viewer takes, with eight tiles.
	viewerMbps = 3.4
	// enoughAskedLayer is the share of the time for which a cluster that is ready serves what is asked.
	enoughAskedLayer = 0.99
)

// watchLines returns, when ctx ends, the meeting's line that lowered most viewers. It is zero if none did.
func watchLines(ctx context.Context, api clusterAPI, meeting string) (thinnest inspect.Line) {
	for {
		select {
		case <-ctx.Done():
			return thinnest
		case <-time.After(lookAtLinesEvery):
		}
		status, err := firstStatus(ctx, api.urls, api.bearer)
		if err != nil { // as on a full line
			continue
		}
		for _, line := range status.Lines {
			if line.Lowered > 0 && line.Lowered >= thinnest.Lowered && slices.Contains(line.Meetings, meeting) {
				thinnest = line
			}
		}
	}
}

// loadVerdict says what a run means, with its exit code. A thin line also makes runs void and breaks promises, so it comes first.
func loadVerdict(result *report.Report, thinnest inspect.Line) (string, int) {
	share := result.AskedLayerShare
	lowered := share == nil || *share < enoughAskedLayer
	switch {
	case thinnest.Lowered > 0 && (lowered || result.ExitCode() != 0):
		return "NOT READY: " + admin.DescribeThinLine(thinnest) + ".", report.ExitBroken
	case result.Refused > 0:
		return fmt.Sprintf("NOT READY: the relays refused %d joins.", result.Refused), report.ExitBroken
	case result.ExitCode() == report.ExitVoid:
		return fmt.Sprintf("NO VERDICT: the run was cut short, or this machine or its line could not keep up. Its %d viewers got %.1f Mbps, and each may need %.1f. Try fewer.",
			result.Attendees, 1000*result.DeliveredGbps, viewerMbps), report.ExitVoid
	case result.ExitCode() != 0:
		return "NOT READY: a promise broke, as the first table shows.", report.ExitBroken
	case share == nil:
		return "NO VERDICT: the run was too short to measure the pictures.", report.ExitVoid
	case lowered:
		return fmt.Sprintf("NOT READY: viewers had the quality that they asked for only %.1f%% of the time, and got %.1f Mbps in all.", 100**share, 1000*result.DeliveredGbps), report.ExitBroken
	}
	return fmt.Sprintf("READY: %d viewers on this machine had the quality that they asked for.", result.Attendees), 0
}
