#include "textflag.h"

// func fetch(runs []uint64)
TEXT ·fetch(SB), NOSPLIT, $0-24
	MOVD runs_base+0(FP), R0
	MOVD runs_len+8(FP), R1

run:
	SUBS   $1, R1
	BLT    done
	MOVD.P 8(R0), R2
	AND    $255, R2, R3
	LSR    $8, R2
	LSL    $6, R2

line:
	PRFM (R2), PLDL1KEEP
	ADD  $64, R2
	SUBS $1, R3
	BGT  line
	B    run

done:
	RET
