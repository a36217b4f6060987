# Signs before the codes, and corrections after them
