package codec

// IsSilentOpus reports whether a packet shows, without being decoded, that it holds no sound. Sections are RFC 6716's.
func IsSilentOpus(packet []byte) bool {
	const dtxBytes = 2 // section 3.2.1
	const celt, frameCount = 0x80, 0x03
	if len(packet) <= dtxBytes {
		return true
	}
	// A lone CELT frame opens with its silence flag (section 4.3), which the range coder writes as fifteen ones.
	return packet[0]&(celt|frameCount) == celt && packet[1] == 0xff && packet[2] >= 0xfe
}
