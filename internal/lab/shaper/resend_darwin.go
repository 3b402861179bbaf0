package shaper

func hastenResends(int) {}
