package durable

import "os"

func (kernel) SyncData(file *os.File) error { return file.Sync() }
