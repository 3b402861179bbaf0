package link

import "trunkline/internal/base/wire"

// ForgetShed gives up the packets and repairs of the streams that no longer cross. One that is let back
// starts from a keyframe, which would otherwise wait behind them.
func (l *Link) ForgetShed() {
	for seq := l.sent.First(); seq < l.sent.End(); seq++ {
		sent := l.sent.At(seq)
		l.header, _ = wire.ParseMediaHeader(sent.Header[:]) // this link wrote it
		sent.shed = sent.shed || !l.handler.Carries(&l.header)
	}
	for c := range classCount {
		l.queue.keep(c, func(item *queued) bool { return l.handler.Carries(&item.header) })
		l.repairs.keep(c, func(item *queued) bool {
			for seq := item.repair.first; seq < item.repair.end; seq++ {
				if l.worthRepair(seq) {
					return true
				}
			}
			return false
		})
	}
}

// keep drops the other items of a class.
func (q *queue) keep(c class, wanted func(*queued) bool) {
	end := q[c].End()
	for i := q[c].First(); i < end; i++ {
		if item := q[c].At(i); wanted(item) {
			q.push(c, *item)
		}
	}
	q[c].DropBefore(end)
}
