package crowd

func preferHugePages(int) {}
