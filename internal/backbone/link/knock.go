package link

import (
	"encoding/binary"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
)

// A knock is a hello that starts no link. It is answered to wherever it came from, with one packet
// of the same size, and shows a tool that a relay is in reach and has its key and its version.

// Knock returns a knock for a relay.
func Knock(key cluster.Key, to cluster.RelayID) []byte {
	return Hello{To: to, stage: stageKnock, key: key}.marshal()
}

// AnswerKnock returns nil for any packet but a knock for this relay.
func AnswerKnock(packet []byte, keys []cluster.Key, self cluster.RelayID) []byte {
	if len(packet) < 2 || wire.TypeOf(packet) != wire.Hello || stage(packet[1]) != stageKnock || wire.VersionOf(packet) != wire.Version {
		return nil
	}
	knock, err := ParseHello(packet, keys)
	if err != nil || knock.To != self {
		return nil
	}
	return Hello{From: self, stage: stageKnockAnswer, key: knock.key}.marshal()
}

// AnswersKnock reports whether a packet is that relay's answer to a knock.
func AnswersKnock(packet []byte, key cluster.Key, from cluster.RelayID) bool {
	answer, err := ParseHello(packet, []cluster.Key{key})
	return err == nil && answer.stage == stageKnockAnswer && answer.From == from
}

// ClaimedSender is who a hello says that it is from, or zero. Every version keeps that in one place.
func ClaimedSender(packet []byte) cluster.RelayID {
	if len(packet) < 6 || wire.TypeOf(packet) != wire.Hello {
		return 0
	}
	return cluster.RelayID(binary.BigEndian.Uint32(packet[2:]))
}
