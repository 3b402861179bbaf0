package fleet

import "golang.org/x/sys/unix"

// FillDisk has every write of the relay's process to a file fail, its log's too, until free is called or it restarts.
func (r *Relay) FillDisk() (free func(), err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	life := r.life
	if life == nil {
		return func() {}, nil
	}
	var before unix.Rlimit
	if err := unix.Prlimit(life.process.Pid, unix.RLIMIT_FSIZE, nil, &before); err != nil {
		return func() {}, err
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.life == life {
			_ = unix.Prlimit(life.process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: before.Max, Max: before.Max}, nil) // fails only if it has just ended
		}
	}, unix.Prlimit(life.process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: before.Max}, nil)
}
