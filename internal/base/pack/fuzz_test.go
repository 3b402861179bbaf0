package pack

import "testing"

// FuzzReader reads any data in any order. A reader never grows, and one that has broken stays so.
func FuzzReader(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4, 5, 6, 7, 8}, []byte(Writer{1}.Uint16(2).Uint32(3).Uint64(4).Uint(5).Int(-6).Text("seven").Uint(1<<63)))
	f.Fuzz(func(t *testing.T, order, data []byte) {
		r := NewReader(data)
		reads := []func(){
			func() { r.Byte() }, func() { r.Uint16() }, func() { r.Uint32() }, func() { r.Uint64() }, func() { r.Uint() },
			func() { r.Int() }, func() { r.Text() }, func() { r.BytesUpTo(9) },
			func() {
				if count := r.Count(); count < 0 || count > len(data) {
					t.Errorf("a count of %d in %d bytes", count, len(data))
				}
			},
		}
		for _, pick := range order {
			left, sound := len(r.Rest()), r.OK()
			if reads[int(pick)%len(reads)](); len(r.Rest()) > left || r.OK() && (!sound || len(r.Rest()) == left) {
				t.Fatalf("read %d went from %d bytes (%v) to %d (%v)", pick, left, sound, len(r.Rest()), r.OK())
			}
		}
	})
}
