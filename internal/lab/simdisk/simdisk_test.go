package simdisk_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"trunkline/internal/lab/simdisk"
	"trunkline/internal/store/disklog"
	"trunkline/internal/sys/durable"
)

func ok(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func mount(t *testing.T) (*simdisk.Disk, string) {
	t.Parallel()
	root := t.TempDir()
	disk, err := simdisk.Mount(root, t.TempDir(), func() {})
	ok(t, err)
	t.Cleanup(disk.Unmount)
	return disk, root
}

func holds(t *testing.T, root string, want map[string]string) {
	t.Helper()
	got, tree := map[string]string{}, os.DirFS(root)
	ok(t, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = fs.ReadFile(tree, path)
			got[path] = string(data)
		}
		return err
	}))
	if !maps.Equal(got, want) {
		t.Errorf("the disk has %q, want %q", got, want)
	}
}

func TestALossOfPowerKeepsOnlyWhatWasSynced(t *testing.T) {
	disk, root := mount(t)
	at := func(name string) string { return filepath.Join(root, name) }
	ok(t, os.WriteFile(at("named"), []byte("unsynced"), 0o600), durable.MakeDir(at("a")),
		durable.Replace(at("a/changed"), []byte("old")), durable.Replace(at("a/removed"), []byte("back")),
		os.WriteFile(at("a/changed"), []byte("new"), 0o600), os.Remove(at("a/removed")), os.WriteFile(at("a/unnamed"), []byte("lost"), 0o600))
	written, err := disk.Snapshot()
	synced := disk.Freeze()
	ok(t, err, durable.Replace(at("late"), []byte("lost")), disk.Restore(written, synced))
	holds(t, root, map[string]string{"named": "unsynced", "a/changed": "new", "a/unnamed": "lost"})

	synced = disk.Freeze()
	ok(t, disk.Restore(synced, synced))
	holds(t, root, map[string]string{"named": "", "a/changed": "old", "a/removed": "back"})

	ok(t, disk.Restore(simdisk.Image{}, simdisk.Image{}))
	holds(t, root, nil)
}

func TestALogIsNoCopyAfterALossOfPower(t *testing.T) {
	disk, root := mount(t)
	path := filepath.Join(root, "test.log")
	log, _, err := disklog.Open(path)
	ok(t, err)
	ok(t, log.Replace([]byte("one")), log.Append([]byte("two")))
	synced := disk.Freeze()
	ok(t, log.Append([]byte("three")), log.Replace([]byte("four")), log.Close(), disk.Restore(synced, synced))
	contents, err := disklog.Read(path)
	ok(t, err)
	if len(contents.Frames) != 2 || contents.Copied || contents.Corrupt {
		t.Errorf("the log has %+v", contents)
	}
}
