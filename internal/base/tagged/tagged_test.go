package tagged

import (
	"encoding/hex"
	"slices"
	"testing"
)

func sample() Writer {
	return Writer(nil).Uint(1, 300).Int(2, -2).Bool(3, true).Uint32(4, 0x01020304).Uint64(5, 7).Text(6, "ada").
		Item(7, Writer(nil).Uint(1, 9)).Item(7, nil).Bytes(17, []byte{0xff})
}

func checkSample(t *testing.T, message []byte) {
	t.Helper()
	f, ok := Parse(message)
	var items []uint64
	for item := range f.Messages(7) {
		items = append(items, item.Uint(1))
	}
	if !ok || f.Uint(1) != 300 || f.Int(2) != -2 || !f.Bool(3) || f.Uint32(4) != 0x01020304 || f.Uint64(5) != 7 ||
		f.Text(6) != "ada" || !slices.Equal(items, []uint64{9, 0}) || !slices.Equal(f.Bytes(17), []byte{0xff}) {
		t.Errorf("%x is misread", message)
	}
}

func TestGoldenBytes(t *testing.T) {
	const golden = "08ac02" + "1003" + "1801" + "2504030201" + "290700000000000000" + "3203616461" + "3a020809" + "3a00" + "8a0101ff"
	if got := hex.EncodeToString(sample()); got != golden {
		t.Errorf("got %s, want %s", got, golden)
	}
	checkSample(t, sample())
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	unknown := Writer(nil).Uint(8, 1<<40).Uint32(9, 1).Uint64(MaxTag+1, 1).Item(5000, sample())
	checkSample(t, slices.Concat(unknown, sample(), unknown))
}

func TestZeroIsAbsent(t *testing.T) {
	if w := Writer(nil).Uint(1, 0).Int(2, 0).Bool(3, false).Uint32(4, 0).Uint64(5, 0).Text(6, "").Bytes(7, nil); len(w) != 0 {
		t.Errorf("zeros are written as %x", w)
	}
	f, _ := Parse(sample())
	if f.Has(8) || f.Uint(8) != 0 || f.Text(8) != "" || f.Uint32(1) != 0 || f.Uint(6) != 0 || f.Bytes(1) != nil {
		t.Error("an absent field, or one of another type, is not zero")
	}
}

func TestACutFieldIsRefused(t *testing.T) {
	for _, field := range []Writer{Writer(nil).Uint(1, 300), Writer(nil).Uint32(20, 1), Writer(nil).Text(2, "ada")} {
		for size := 1; size < len(field); size++ {
			if _, ok := Parse(field[:size]); ok {
				t.Errorf("%x passes", field[:size])
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sample()))
	f.Fuzz(func(t *testing.T, message []byte) {
		fields, _ := Parse(message)
		for tag := Tag(1); tag <= MaxTag; tag++ {
			if len(fields.Bytes(tag)) > len(message) || !fields.Has(tag) && fields.Uint(tag)|fields.Uint64(tag) != 0 {
				t.Errorf("field %d is not in the message", tag)
			}
			_ = slices.Collect(fields.Messages(tag))
		}
	})
}
