package service

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/membership"
	"trunkline/internal/store/consensus"
	"trunkline/internal/sys/mono"
)

const (
	// Path is where a relay takes applications.
	Path = "/v1/members"
	// maxApplication and maxAnswer bound the two bodies.
	maxApplication, maxAnswer = 512 << 10, 16 << 20
)

// An application and its answer are JSON, sealed under the cluster key. An answer opens only with its application.
type application struct {
	// Member is nil from a relay that only wants the settings.
	Member *membership.Member  `json:"member,omitempty"`
	Has    consensus.Version   `json:"has"`
	Moves  []membership.Member `json:"moves,omitempty"`
	// Snapshot is for a relay that has shown an older one.
	Snapshot []byte `json:"snapshot,omitempty"`
	// Source is the digest of the settings that a relay with no file has, or noSource.
	Source string `json:"source,omitempty"`
	// Damaged is a relay that cannot read one of its logs.
	Damaged *membership.Member `json:"damaged,omitempty"`
}

const noSource = "none"

type answer struct {
	Has      consensus.Version   `json:"has"`
	Snapshot []byte              `json:"snapshot,omitempty"`
	Source   *config.Source      `json:"source,omitempty"`
	Moves    []membership.Member `json:"moves,omitempty"`
	// Outsider says that the relay is no member itself.
	Outsider bool `json:"outsider,omitempty"`
	// HasFile says that the relay reads its own cluster file.
	HasFile bool `json:"has_file,omitempty"`
	// Unfounded says that it knows of no log.
	Unfounded bool   `json:"unfounded,omitempty"`
	Refusal   string `json:"refusal,omitempty"`
	// Refills says that the others have what the Damaged relay had, if those of which this one is Unsure say so too.
	Refills bool     `json:"refills,omitempty"`
	Unsure  []string `json:"unsure,omitempty"`
}

func sealer(key cluster.Key) cipher.AEAD {
	derived, _ := hkdf.Key(sha256.New, key[:], nil, "trunkline members 1", len(key)) // none of these fails at such sizes
	block, _ := aes.NewCipher(derived)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func seal(key cluster.Key, value any, context []byte) []byte {
	text, _ := json.Marshal(value) // it is plain data
	return sealer(key).Seal(nil, nil, text, context)
}

func unseal(key cluster.Key, sealed, context []byte, value any) bool {
	text, err := sealer(key).Open(nil, nil, sealed, context)
	return err == nil && json.Unmarshal(text, value) == nil
}

// Sponsor serves Path. A relay with no file of its own gives its settings only to one that has none, since they may be old.
func (s *Service) Sponsor(settings func() *config.Cluster, hasFile bool, canRefill func(context.Context, string) (bool, []string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		sealed, _ := io.ReadAll(io.LimitReader(r.Body, maxApplication)) // what is cut short does not open
		c := settings()
		for _, key := range c.Keys() {
			var asked application
			if unseal(key, sealed, nil, &asked) {
				reply := s.sponsor(asked, c.Source, hasFile)
				if asked.Damaged != nil {
					reply.Refills, reply.Unsure = canRefill(r.Context(), asked.Damaged.Name)
				}
				_, _ = w.Write(seal(key, reply, sealed)) // it is asked again
				return
			}
		}
		http.Error(w, errOtherKey.Error(), http.StatusForbidden)
	}
}

func (s *Service) sponsor(asked application, source *config.Source, hasFile bool) answer {
	reply := answer{HasFile: hasFile}
	if asked.Source == noSource || asked.Source != "" && hasFile && asked.Source != source.Digest() {
		reply.Source = source
	}
	if asked.Member == nil {
		return reply
	}
	err := s.call(func(now mono.Time) error {
		s.adopt(now, asked.Snapshot, asked.Moves)
		err := s.node.Sponsor(now, *asked.Member, asked.Has.Generation != 0)
		if err == nil {
			s.noteWaiting(now, *asked.Member)
		}
		return err
	})
	reply.Unfounded = errors.Is(err, membership.ErrUnfounded)
	if err != nil && !reply.Unfounded && !errors.Is(err, errClosed) {
		reply.Refusal = err.Error()
	}
	view := s.View()
	reply.Has, reply.Snapshot, reply.Moves, reply.Outsider = view.Version, s.snapshotFor(asked.Has), view.moves, !view.IsMember
	return reply
}

// snapshotFor is nil unless this relay's is the newer.
func (s *Service) snapshotFor(theirs consensus.Version) []byte {
	if view := s.View(); view.After(theirs) {
		return view.Marshal()
	}
	return nil
}

func (s *Service) adopt(now mono.Time, data []byte, moves []membership.Member) {
	if snapshot, err := consensus.ParseSnapshot(data); err == nil {
		s.node.Adopt(now, snapshot)
	}
	s.node.TakeMoves(moves)
}
