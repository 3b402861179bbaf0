package fleet

import "errors"

// FillDisk needs Linux.
func (r *Relay) FillDisk() (free func(), err error) {
	return func() {}, errors.New("a disk can be filled only on Linux")
}
