C     mpif.h in fixed form.
      PROGRAM FIXED
      IMPLICIT NONE
      INCLUDE 'mpif.h'
      INCLUDE 'basics.inc'
      CALL FINISH
      END

C     Old programs name variables after intrinsics.
      SUBROUTINE NAMES
      IMPLICIT NONE
      INCLUDE 'mpif.h'
      INTEGER ABS, KIND, MAX, MIN, PRECISION, RANGE, SIZE
      READ *, ABS, KIND, MAX, MIN, PRECISION, RANGE, SIZE
      END
