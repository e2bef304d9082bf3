#include "textflag.h"

// func loadRegions(first *region, count int)
TEXT ·loadRegions(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), SI
	MOVQ count+8(FP), CX

region:
	MOVQ (SI), AX
	MOVQ AX, BX
	ANDQ $63, BX
	SUBQ BX, AX

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	DECQ       BX
	JNZ        line
	ADDQ       $8, SI
	DECQ       CX
	JNZ        region
	RET
