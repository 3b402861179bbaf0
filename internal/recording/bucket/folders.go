package bucket

import (
	"cmp"
	"context"
	"encoding/base32"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/recording"
)

// A meeting's folder has its name, escaped. If that is too long for a store that keeps objects as files, it has the name in
// base32, which any name fits. Earlier releases escaped every name, and a recording that they have begun stays where it is.

const (
	longestFolder = 255
	packedSuffix  = ".base32" // an escaped name has no dot
)

var packing = base32.StdEncoding.WithPadding(base32.NoPadding)

func escaped(meeting string) string { return strings.ReplaceAll(url.QueryEscape(meeting), ".", "%2E") }

func meetingOf(folder string) (string, error) {
	if packed, is := strings.CutSuffix(folder, packedSuffix); is {
		name, err := packing.DecodeString(packed)
		return string(name), err
	}
	return url.QueryUnescape(folder)
}

// meetingFolder is the one for new recordings.
func (b *Bucket) meetingFolder(meeting string) string {
	if name := escaped(meeting); len(name) <= longestFolder {
		return b.target.Prefix + name + "/"
	}
	return b.target.Prefix + packing.EncodeToString([]byte(meeting)) + packedSuffix + "/"
}

// meetingFolders gives that, and then an earlier release's, if there is one.
func (b *Bucket) meetingFolders(ctx context.Context, meeting string) ([]string, error) {
	name, folders := escaped(meeting), []string{b.meetingFolder(meeting)}
	if len(name) <= longestFolder {
		return folders, nil
	}
	alike, err := b.subfolders(ctx, b.target.Prefix+name[:longestFolder/2]) // a store may refuse the whole name
	if slices.Contains(alike, name) {
		folders = append(folders, b.target.Prefix+name+"/")
	}
	return folders, err
}

// folderOf gives a recording's.
func (b *Bucket) folderOf(ctx context.Context, info recording.Info) (string, error) {
	folders, err := b.meetingFolders(ctx, info.Meeting)
	if len(folders) == 1 {
		return folders[0] + info.ID + "/", err
	}
	ids, err := b.subfolders(ctx, folders[1]+info.ID)
	if slices.Contains(ids, info.ID) {
		return folders[1] + info.ID + "/", err
	}
	return folders[0] + info.ID + "/", err
}

// Folders gives the Meeting and ID of each recording, whole or not, of one meeting.
func (b *Bucket) Folders(ctx context.Context, meeting string) ([]recording.Info, error) {
	return b.recordingsOf(ctx, meeting, "/")
}

// FoldersAndTombstones adds those that have left a Tombstone.
func (b *Bucket) FoldersAndTombstones(ctx context.Context, meeting string) ([]recording.Info, error) {
	return b.recordingsOf(ctx, meeting, "/", tombstoneSuffix)
}

func (b *Bucket) recordingsOf(ctx context.Context, meeting string, suffixes ...string) (found []recording.Info, _ error) {
	folders, err := b.meetingFolders(ctx, meeting)
	for _, folder := range folders {
		infos, failure := b.recordingsIn(ctx, folder, meeting, suffixes...)
		found, err = append(found, infos...), cmp.Or(err, failure)
	}
	return found, err
}

// AllFolders is Folders for every meeting.
func (b *Bucket) AllFolders(ctx context.Context) (found []recording.Info, _ error) {
	names, err := b.subfolders(ctx, b.target.Prefix)
	for _, name := range names {
		if meeting, foreign := meetingOf(name); foreign == nil {
			infos, failure := b.recordingsIn(ctx, b.target.Prefix+name+"/", meeting, "/")
			found, err = append(found, infos...), cmp.Or(err, failure)
		}
	}
	return found, err
}

func (b *Bucket) recordingsIn(ctx context.Context, folder, meeting string, suffixes ...string) (found []recording.Info, _ error) {
	ids, err := b.names(ctx, folder, suffixes...)
	for _, id := range ids {
		if started, ok := recording.ParseID(id); ok {
			found = append(found, recording.Info{Meeting: meeting, ID: id, Started: started})
		}
	}
	return found, err
}

func (b *Bucket) subfolders(ctx context.Context, prefix string) ([]string, error) {
	return b.names(ctx, prefix, "/")
}

// names gives those that have one of some suffixes, without it.
func (b *Bucket) names(ctx context.Context, prefix string, suffixes ...string) (names []string, _ error) {
	objects, err := b.list(ctx, minio.ListObjectsOptions{Prefix: prefix})
	for _, object := range objects {
		for _, suffix := range suffixes {
			if name, has := strings.CutSuffix(object.Key, suffix); has {
				names = append(names, path.Base(name))
			}
		}
	}
	return names, err
}

// read is get, in a recording's folder.
func (b *Bucket) read(ctx context.Context, info recording.Info, name string) (data []byte, tag string, _ error) {
	folder, err := b.folderOf(ctx, info)
	if err != nil {
		return nil, "", err
	}
	return b.get(ctx, folder+name)
}

// write is put, in a recording's folder.
func (b *Bucket) write(ctx context.Context, info recording.Info, name string, data []byte, options minio.PutObjectOptions) error {
	folder, err := b.folderOf(ctx, info)
	if err != nil {
		return err
	}
	return b.put(ctx, folder+name, data, options)
}

// Delete removes all objects of a recording, in all their versions.
func (b *Bucket) Delete(ctx context.Context, info recording.Info) error {
	return b.remove(ctx, info, "")
}

// remove is Delete for those whose names have a prefix.
func (b *Bucket) remove(ctx context.Context, info recording.Info, prefix string) error {
	folders, err := b.meetingFolders(ctx, info.Meeting)
	for _, folder := range folders {
		err = cmp.Or(err, b.deleteAll(ctx, folder+info.ID+"/"+prefix))
	}
	return err
}
