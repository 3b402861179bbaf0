package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/recording/export"
	"trunkline/internal/recording/replay"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/protocol"
)

// ExportFolder is in the data directory, and has the file that is being made.
const ExportFolder = "unfinished-export"

var errNoRoom = errors.New("this relay's disk has too little room for the file: use another, or trunkline recording export")

// getExport makes the whole file first, since its head says where its parts are.
func (s *Service) getExport(r *http.Request) any {
	meeting, id := r.PathValue("meeting"), r.PathValue("recording")
	format := cmp.Or(export.Format(r.URL.Query().Get("format")), export.WebM)
	if format != export.WebM && format != export.MP4 {
		return &Problem{code: http.StatusBadRequest, Message: "the format is webm or mp4"}
	}
	language, err := protocol.ParseLanguage(r.URL.Query().Get("language"))
	if err != nil {
		return &Problem{code: http.StatusBadRequest, Message: err.Error()}
	}
	wait, badWait := strconv.ParseUint(cmp.Or(r.URL.Query().Get("wait_s"), "0"), 10, 16)
	if badWait != nil {
		return &Problem{code: http.StatusBadRequest, Message: "wait_s is a whole number of seconds"}
	}
	index, err := s.indexOf(r.Context(), meeting, id)
	if err != nil {
		return problemOf(err)
	}
	self, err := s.Cluster().Relay(s.Name)
	if err != nil {
		return problemOf(err)
	}
	job := &export.Job{Index: index, Format: format, Language: language, Cores: 1, Piece: func(ctx context.Context, name string) ([]byte, error) {
		if replay.FreeBytes(self.DataDir) < replay.DiskReserve+2*index.Bytes {
			return nil, errNoRoom
		}
		return s.Recordings.Piece(ctx, meeting, id, name)
	}}
	partial, folder := r.URL.Query().Get("partial") == "true", filepath.Join(self.DataDir, ExportFolder)
	e := s.takeTurn(r, func(ctx context.Context, e *exporting) { e.file, e.problem = s.export(ctx, e, job, partial, folder) })
	if e == nil {
		return &Problem{code: http.StatusServiceUnavailable, Message: "this relay is busy with another export"}
	}
	return func(w http.ResponseWriter) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // which a server's writers all allow
		s.serveExport(w, r, e, time.Duration(wait)*time.Second, func(file *os.File) {
			w.Header().Set("Content-Type", "video/"+string(format))
			w.Header().Set("Content-Disposition", "attachment; filename="+index.ID+"."+string(format))
			http.ServeContent(w, r, "", time.Time{}, file)
		})
	}
}

// Progress is how far a relay has got with an export.
type Progress struct {
	meeting, id string
	Done        float64 `json:"done_s"`
	Of          float64 `json:"of_s"`
}

func (s *Service) getProgress(r *http.Request) any {
	if e := s.exporting.Load(); e != nil {
		if p := e.progress.Load(); p != nil && p.meeting == r.PathValue("meeting") && p.id == r.PathValue("recording") {
			return p
		}
	}
	return &Problem{code: http.StatusNotFound, Message: s.Name + " is not exporting that recording"}
}

// export returns a file that has no name any more.
func (s *Service) export(ctx context.Context, e *exporting, job *export.Job, partial bool, folder string) (*os.File, *Problem) {
	job.Progress = func(done time.Duration) {
		e.progress.Store(&Progress{job.Index.Meeting, job.Index.ID, done.Seconds(), job.Index.Duration.Seconds()})
	}
	job.Progress(0)
	defer func() { _ = os.RemoveAll(folder) }()
	path := filepath.Join(folder, "file")
	info := job.Index.Info
	index := func(ctx context.Context) (*recording.Index, error) {
		return s.indexOf(ctx, info.Meeting, info.ID)
	}
	e.stands = func(ctx context.Context) error { return job.CheckCuts(ctx, index) }
	switch err := cmp.Or(os.MkdirAll(folder, 0o700), job.Run(ctx, path, partial, index)); {
	case errors.Is(err, export.ErrPartial):
		return nil, &Problem{code: http.StatusConflict, Message: err.Error() + ": ask with partial=true for the rest"}
	case errors.Is(err, ffmpeg.ErrMissing):
		return nil, &Problem{code: http.StatusNotImplemented, Message: "on " + s.Name + ", " + err.Error()}
	case errors.Is(err, export.ErrNoLanguage):
		return nil, &Problem{code: http.StatusBadRequest, Message: err.Error()}
	case errors.Is(err, export.ErrEmpty):
		return nil, &Problem{code: http.StatusConflict, Message: err.Error()}
	case err != nil:
		return nil, problemOf(err)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, problemOf(err)
	}
	return file, nil
}
