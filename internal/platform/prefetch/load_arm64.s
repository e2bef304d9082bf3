#include "textflag.h"

// func loadRegions(first *region, count int)
TEXT ·loadRegions(SB), NOSPLIT, $0-16
	MOVD first+0(FP), R0
	MOVD count+8(FP), R1

region:
	MOVD.P 8(R0), R2
	AND    $63, R2, R3
	SUB    R3, R2

line:
	PRFM (R2), PLDL1KEEP
	ADD  $64, R2
	SUB  $1, R3
	CBNZ R3, line
	SUB  $1, R1
	CBNZ R1, region
	RET
