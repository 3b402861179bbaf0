package ffmpeg

import (
	"cmp"
	"fmt"
	"strings"

	"trunkline/protocol"
)

const (
	// LiveMatroska is an output with each packet in a cluster of its own, so that none waits for long.
	LiveMatroska = "-f matroska -live 1 -cluster_size_limit 0 -cluster_time_limit 0 -flush_packets 1 pipe:1"
	// AsHD is the filters that label pictures as having square pixels and the colours of BT.709.
	AsHD = "setsar=1,setparams=range=tv:colorspace=bt709:color_primaries=bt709:color_trc=bt709"
)

// Fitted is the filters that turn pictures clockwise by some quarters, and make them as large as a box holds.
func Fitted(turns, width, height int, matrix string) string {
	return Turned(turns) + fmt.Sprintf("scale=%d:%d:force_original_aspect_ratio=decrease:force_divisible_by=2:out_color_matrix=%s:out_range=tv", width, height, matrix)
}

// Turned is the start of a list of filters, which does only the turning.
func Turned(turns int) string { return strings.Repeat("transpose=clock,", turns) }

// Labelled is the start of a list of filters, which tells a later scale the matrix and range of a sender's pictures.
// It is empty where the decoder has them right: for H.264, and for VP8 in limited BT.601.
func Labelled(isVP8 bool, colour protocol.ColourSpace) string {
	matrix, levels := map[uint8]string{1: "bt709", 9: "bt2020nc"}[colour.Matrix()], "tv"
	if colour.FullRange() {
		levels = "pc"
	}
	if !isVP8 || matrix == "" && !colour.FullRange() {
		return ""
	}
	return fmt.Sprintf("setparams=range=%s:colorspace=%s,", levels, cmp.Or(matrix, "bt470bg"))
}
