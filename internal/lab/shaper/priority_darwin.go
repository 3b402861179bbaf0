package shaper

func outrankAll() {}
