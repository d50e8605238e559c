/* Shared by the models. -DWITHOUT=Rule takes one rule out. */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define without(rule) (WITHOUT == rule)

/* A promise is a variable that stays 0, so that a failed assertion names it. */
#define promise(name, holds) if :: (holds) :: else -> assert(name) fi

#define max(a, b) ((a) > (b) -> (a) : (b))
