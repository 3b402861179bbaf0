package udp

const (
	// A Writer flushes by itself at these sizes, and between two runs from hotBytes on, so that
	// packets are still in the core's nearest cache when the kernel copies them.
	writerBytes = 128 << 10
	hotBytes    = 16 << 10
	writerRuns  = 128
	// The kernel's limits for one segmented send.
	maxSegments = 64
	maxRunBytes = 65000
)

// run is consecutive packets on one path. All but the last are segment bytes long.
type run struct {
	path       Path
	start, end int
	segment    int
	room       int // for more bytes
}

// Writer queues packets and sends them in order. Consecutive packets on one path that have the
// same size, and one shorter packet after them, leave as one segmented send, which is several
// times cheaper. One goroutine owns a Writer.
type Writer struct {
	socket *Socket
	buffer []byte
	used   int
	runs   []run
	last   RunID // of all that there have been
	sender sender
}

// NewWriter returns an empty Writer.
func NewWriter() *Writer {
	return &Writer{buffer: make([]byte, writerBytes), runs: make([]run, 0, writerRuns)}
}

// Buffer returns an empty slice with room for MaxPacket bytes. A packet that is built in it and
// passed to the next Send is not copied.
func (w *Writer) Buffer() []byte { return w.buffer[w.used : w.used : w.used+MaxPacket] }

// RunID names one of a Writer's runs. Zero is none.
type RunID uint64

// Extend is a cheaper Send, for a packet of a size that was built in Buffer and has the socket and path of a run.
// It reports false, and does nothing, unless that run can take it.
func (w *Writer) Extend(run RunID, size int) bool {
	last := len(w.runs) - 1
	if run != w.last || last < 0 || !w.runs[last].takes(size) || !w.socket.offload || w.used+size+MaxPacket > len(w.buffer) {
		return false
	}
	w.runs[last].add(size)
	w.used += size
	return true
}

// Send queues a copy of packet, and returns its run. It flushes when the queue is full, or holds another socket's packets.
func (w *Writer) Send(s *Socket, path Path, packet []byte) RunID {
	size := len(packet)
	if size == 0 || size > MaxPacket || !s.reaches(path.Remote) {
		s.unsent.Add(1)
		return 0
	}
	last := len(w.runs) - 1
	joins := s == w.socket && last >= 0 && w.runs[last].takes(size) && w.runs[last].path == path && s.offload
	if s != w.socket || !joins && w.used >= hotBytes {
		w.Flush()
		w.socket = s
	}
	if &packet[0] != &w.buffer[w.used] {
		copy(w.buffer[w.used:], packet)
	}
	if joins {
		w.runs[last].add(size)
	} else {
		w.runs = append(w.runs, run{path: path, start: w.used, end: w.used + size, segment: size, room: min(maxSegments*size, maxRunBytes) - size})
		w.last++
	}
	w.used += size
	if len(w.runs) == writerRuns || w.used+MaxPacket > len(w.buffer) {
		w.Flush()
	}
	return w.last
}

// Flush sends all that is queued. What the kernel refuses is counted in the socket's Unsent.
func (w *Writer) Flush() {
	switch {
	case len(w.runs) == 0:
	case w.socket.port == nil:
		w.sender.send(w.socket, w.buffer, w.runs)
	default:
		for _, r := range w.runs { // each is one packet, since a Port has no offload
			w.socket.port.Send(r.path, w.buffer[r.start:r.end])
		}
	}
	w.runs, w.used = w.runs[:0], 0
}

func (r *run) takes(size int) bool { return size <= min(r.segment, r.room) }

func (r *run) add(size int) {
	r.end, r.room = r.end+size, r.room-size
	if size < r.segment {
		r.room = 0
	}
}
